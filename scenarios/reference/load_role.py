"""Generates and sends one machine's share of the load, and reads back all that it wrote."""

import select
import subprocess
import zlib
from argparse import Namespace

from barriers import Barrier, TrialError, join_trial
from trial_files import build_command, create_empty_directory, run_testkit

UNLIMITED_READ_BACK = 2**31 - 1


def get_load_name(index: int) -> str:
    return f"load-{index}"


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
            read_back=UNLIMITED_READ_BACK,
            read_back_rate=arguments.rate,
            output=directory,
        )
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
            try:
                assert process.stdout
                while not select.select([process.stdout], [], [], 1)[0]:
                    # Raises if another participant has aborted the trial.
                    client.wait_for_release(Barrier.CONNECTED)
                if not process.stdout.readline():
                    raise TrialError(f"load exited with {process.wait()} before it was ready")
                process.communicate(f"{client.wait_for_release(Barrier.READY)}\n".encode())
            finally:
                process.kill()
        # Exit code 1 with this file is a failed read-back, which the report shows.
        if not (directory / "run.json").exists():
            raise TrialError(f"load exited with {process.returncode}")
        with subprocess.Popen(["gzip", "--fast", directory / "history.jsonl"]):
            client.wait_for_release(Barrier.FINISHED)
        client.upload_files([directory / "run.json", directory / "history.jsonl.gz"])
    return 0
