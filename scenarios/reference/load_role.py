"""Generates and sends one machine's share of the load, and reads back all that it wrote."""

import select
import subprocess
import time
import zlib
from argparse import Namespace
from pathlib import Path

from barriers import Barrier, TrialError, join_trial
from clock_offset import convert_history, measure_clock_offset
from trial_files import build_command, create_empty_directory, run_testkit

UNLIMITED_READ_BACK = 2**31 - 1


def get_load_name(index: int) -> str:
    return f"load-{index}"


def wait_for_history(process: subprocess.Popen[bytes], run_file: Path) -> None:
    """After its history and `run_file`, the process only computes statistics for a terminal."""
    while process.poll() is None:
        if run_file.exists() and run_file.read_text().endswith("\n}\n"):
            return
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
                if not process.stdout.readline():
                    raise TrialError(f"load exited with {process.wait()} before it was ready")
                first_offset = measure_clock_offset(client)
                start_ms = client.wait_for_release(Barrier.READY)
                process.stdin.write(f"{start_ms - first_offset.offset_ns // 1_000_000}\n".encode())
                process.stdin.close()
                wait_for_history(process, directory / "run.json")
            finally:
                process.kill()
        if not (directory / "run.json").exists():
            raise TrialError(f"load exited with {process.returncode}")
        last_offset = measure_clock_offset(client)
        client.wait_for_release(Barrier.FINISHED)
        history_file = directory / "history.jsonl.gz"
        convert_history(directory / "history.jsonl", history_file, first_offset, last_offset)
        client.upload_files([directory / "run.json", history_file])
    return 0
