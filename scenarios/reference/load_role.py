"""Generates and sends one machine's share of the load, and reads back all that it wrote."""

import select
import subprocess
import time
import zlib
from argparse import Namespace
from collections.abc import Callable
from pathlib import Path

from barriers import Barrier, TrialError, join_trial
from clock_offset import CLOCK_FILE_NAME, convert_history, measure_clock_offset, write_clock_file
from trial_files import build_command, create_empty_directory, run_testkit

UNLIMITED_READ_BACK = 2**31 - 1
CLOCK_INTERVAL_SECONDS = 10


def get_load_name(index: int) -> str:
    return f"load-{index}"


def wait_for_history(
    process: subprocess.Popen[bytes], run_file: Path, measure_clock: Callable[[], None]
) -> None:
    """After its history and `run_file`, the process only computes statistics for a terminal."""
    measured_seconds = time.monotonic()
    while process.poll() is None:
        if run_file.exists() and run_file.read_text().endswith("\n}\n"):
            return
        if time.monotonic() - measured_seconds >= CLOCK_INTERVAL_SECONDS:
            measure_clock()
            measured_seconds = time.monotonic()
        time.sleep(0.2)


def run_load(arguments: Namespace) -> int:
    name = get_load_name(arguments.index)
    with join_trial(
        arguments.coordinator, arguments.trial, name, arguments.timeout_seconds
    ) as client:
        directory = create_empty_directory(arguments.work / f"trial-{name}")
        client.wait_for_release(Barrier.PRELOADED)
        run_testkit(
            arguments.kit,
            "generate",
            preload=arguments.cluster,
            rate=arguments.rate,
            seconds=arguments.seconds,
            ramp_seconds=arguments.ramp_seconds,
            seed=zlib.crc32(f"{arguments.trial}/{name}".encode()),
            output=directory,
        )
        command = build_command(
            arguments.kit,
            "load",
            genesis=arguments.cluster / "genesis.json",
            trace=directory / "trace.jsonl",
            start_at="stdin",
            connect_timeout_ms=arguments.timeout_seconds * 1000 // 2,
            read_back=0 if arguments.skip_read_back else UNLIMITED_READ_BACK,
            read_back_rate=arguments.read_back_rate or arguments.rate,
            output=directory,
        )
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
            try:
                assert process.stdin
                assert process.stdout
                while not select.select([process.stdout], [], [], 1)[0]:
                    # Raises if another participant has aborted the trial.
                    client.wait_for_release(Barrier.CONNECTED)
                if not (ready_line := process.stdout.readline()):
                    raise TrialError(f"load exited with {process.wait()} before it was ready")
                monotonic_offset_ns = int(ready_line.partition(b"=")[2])
                offsets = [measure_clock_offset(client, monotonic_offset_ns)]
                start_ms = client.wait_for_release(Barrier.READY)
                process.stdin.write(f"{start_ms - offsets[0].offset_ns // 1_000_000}\n".encode())
                process.stdin.close()
                wait_for_history(
                    process,
                    directory / "run.json",
                    lambda: offsets.append(measure_clock_offset(client, monotonic_offset_ns)),
                )
            finally:
                process.kill()
        if not (directory / "run.json").exists():
            raise TrialError(f"load exited with {process.returncode}")
        offsets.append(measure_clock_offset(client, monotonic_offset_ns))
        client.wait_for_release(Barrier.FINISHED)
        history_file = directory / "history.jsonl.gz"
        convert_history(directory / "history.jsonl", history_file, offsets)
        write_clock_file(directory / CLOCK_FILE_NAME, offsets)
        client.upload_files([directory / "run.json", directory / CLOCK_FILE_NAME, history_file])
    return 0
