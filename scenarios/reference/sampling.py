"""Samples one manager's metrics, the CPU time of its threads, and its machine's counters."""

import contextlib
import gzip
import http.client
import json
import os
import re
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterable
from pathlib import Path

SAMPLE_INTERVAL_SECONDS = 2
SAMPLER_NICENESS = 10
HTTP_TIMEOUT_SECONDS = 5
METRIC_PATTERN = re.compile(r"^([a-z]\S*) (-?\d[\d.eE+-]*)$", re.MULTILINE)
MACHINE_CPU_FIELDS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
SECTOR_BYTES = 512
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


def read_io_counters() -> Counter[str]:
    """Sums the machine's physical disks, and takes the network interface that has sent the most."""
    counters: Counter[str] = Counter()
    for device in Path("/sys/block").glob("*/device"):
        fields = [int(field) for field in (device.parent / "stat").read_text().split()]
        counters.update(
            disk_read_bytes=fields[2] * SECTOR_BYTES,
            disk_written_bytes=fields[6] * SECTOR_BYTES,
            disk_busy_ms=fields[9],
        )
    interfaces = Path("/proc/net/dev").read_text().splitlines()[2:]
    counters["sent_bytes"] = max(int(line.partition(":")[2].split()[8]) for line in interfaces)
    return counters


def read_task_cpu_ms(task_directories: Iterable[Path]) -> Counter[str]:
    """Sums the live threads or processes whose names differ only in digits."""
    cpu_ms: Counter[str] = Counter()
    with contextlib.suppress(FileNotFoundError):
        for task_directory in task_directories:
            with contextlib.suppress(OSError):
                prefix, _, suffix = (task_directory / "stat").read_text().rpartition(")")
                user_ticks, system_ticks = map(int, suffix.split()[11:13])
                name = re.sub(r"[-#\d]+$|/.*", "", prefix.partition("(")[2])
                cpu_ms[name] += (user_ticks + system_ticks) * TICK_MS
    return +cpu_ms


def sample_machine() -> dict[str, object]:
    return {
        "time_ms": round(time.time() * 1000),
        "machine_cpu_ms": read_machine_cpu_ms(),
        "process_cpu_ms": read_task_cpu_ms(Path("/proc").glob("[0-9]*")),
        "kernel": read_kernel_counters(),
        "io": read_io_counters(),
    }


def record_samples(
    host: str,
    address: tuple[str, int],
    get_process_id: Callable[[], int],
    file: Path,
    stop_event: threading.Event,
) -> None:
    """Writes one JSON line per interval, except while the manager starts or does not answer."""
    # Linux applies this to the calling thread. A sample takes longer than a round of the log.
    os.nice(SAMPLER_NICENESS)
    with gzip.open(file, "wt") as output:
        while not stop_event.is_set():
            text = fetch_page(address, "/metrics")[1]
            metrics = {name: float(value) for name, value in METRIC_PATTERN.findall(text)}
            if "cordon_signature_verifications_total" in metrics:
                process_id = get_process_id()
                sample = sample_machine() | {
                    "host": host,
                    "metrics": metrics,
                    "thread_cpu_ms": read_task_cpu_ms(Path(f"/proc/{process_id}").glob("task/*")),
                }
                print(json.dumps(sample, separators=(",", ":")), file=output)
            stop_event.wait(SAMPLE_INTERVAL_SECONDS)
