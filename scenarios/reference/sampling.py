"""Samples one manager's metrics, and the CPU time of its threads and its machine."""

import contextlib
import gzip
import http.client
import json
import os
import re
import threading
import time
from collections import Counter
from pathlib import Path

SAMPLE_INTERVAL_SECONDS = 2
HTTP_TIMEOUT_SECONDS = 5
METRIC_PATTERN = re.compile(r"^([a-z]\S*) (-?\d[\d.eE+-]*)$", re.MULTILINE)
MACHINE_CPU_FIELDS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TICK_MS = 1000 // os.sysconf("SC_CLK_TCK")


def fetch_page(address: tuple[str, int], path: str) -> tuple[int, str]:
    """Returns the HTTP status and body, or 0 and the error."""
    connection = http.client.HTTPConnection(*address, timeout=HTTP_TIMEOUT_SECONDS)
    try:
        with contextlib.closing(connection):
            connection.request("GET", path)
            response = connection.getresponse()
            return response.status, response.read().decode()
    except (OSError, http.client.HTTPException) as error:
        return 0, str(error)


def read_machine_cpu_ms() -> dict[str, int]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    return {name: int(ticks[index]) * TICK_MS for index, name in enumerate(MACHINE_CPU_FIELDS)}


def read_kernel_counters() -> dict[str, int]:
    """Returns the machine's context switches and TCP segments."""
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    fields = Path("/proc/stat").read_text().split()
    return {
        "context_switches": int(fields[fields.index("ctxt") + 1]),
        "received_segments": int(values[names.index("InSegs")]),
        "sent_segments": int(values[names.index("OutSegs")]),
        "retransmitted_segments": int(values[names.index("RetransSegs")]),
    }


def read_thread_cpu_ms(process_id: int) -> Counter[str]:
    """Sums the live threads whose names differ only in digits."""
    cpu_ms: Counter[str] = Counter()
    with contextlib.suppress(FileNotFoundError):
        for task_directory in Path(f"/proc/{process_id}/task").iterdir():
            with contextlib.suppress(OSError):
                prefix, _, suffix = (task_directory / "stat").read_text().rpartition(")")
                user_ticks, system_ticks = map(int, suffix.split()[11:13])
                name = re.sub(r"[-#\d]+$", "", prefix.partition("(")[2])
                cpu_ms[name] += (user_ticks + system_ticks) * TICK_MS
    return cpu_ms


def record_samples(
    host: str, address: tuple[str, int], process_id: int, file: Path, stop_event: threading.Event
) -> None:
    """Writes one JSON line per interval, except while the manager starts or does not answer."""
    with gzip.open(file, "wt") as output:
        while not stop_event.is_set():
            text = fetch_page(address, "/metrics")[1]
            metrics = {name: float(value) for name, value in METRIC_PATTERN.findall(text)}
            if "cordon_signature_verifications_total" in metrics:
                sample = {
                    "time_ms": round(time.time() * 1000),
                    "host": host,
                    "metrics": metrics,
                    "machine_cpu_ms": read_machine_cpu_ms(),
                    "kernel": read_kernel_counters(),
                    "thread_cpu_ms": read_thread_cpu_ms(process_id),
                }
                print(json.dumps(sample, separators=(",", ":")), file=output)
            stop_event.wait(SAMPLE_INTERVAL_SECONDS)
