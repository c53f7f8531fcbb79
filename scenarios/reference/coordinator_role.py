"""Releases a trial's barriers, audits the cluster, collects the results and checks them."""

import json
import subprocess
import sys
import time
from argparse import Namespace
from dataclasses import asdict

from barriers import Barrier, BarrierServer, TrialError, serve_barriers
from load_role import get_load_name
from trial_files import build_command, read_faults, read_http_addresses
from trial_summary import format_summary

# The time for the release of Barrier.READY to reach every participant.
START_DELAY_MS = 1500
# The load processes have their own timeouts; this one detects a lost load machine.
LOAD_TIMEOUT_SECONDS = 3600
UPLOAD_TIMEOUT_SECONDS = 60


def release_barriers(
    arguments: Namespace, server: BarrierServer, hosts: set[str], loads: set[str]
) -> int:
    """Returns the start of the load in Unix milliseconds."""
    start_seconds = time.monotonic()

    def wait_for_arrivals(barrier: Barrier, names: set[str], timeout_seconds: float) -> None:
        server.wait_for_arrivals(barrier, names, timeout_seconds)
        print(f"{barrier} after {time.monotonic() - start_seconds:.0f} s", file=sys.stderr)

    wait_for_arrivals(Barrier.PRELOADED, hosts | loads, arguments.timeout_seconds)
    server.release_barrier(Barrier.PRELOADED)
    wait_for_arrivals(Barrier.READY, hosts | loads, arguments.timeout_seconds)
    time.sleep(arguments.idle_seconds)
    start_ms = server.release_barrier(Barrier.READY, START_DELAY_MS)
    wait_for_arrivals(Barrier.FINISHED, loads, LOAD_TIMEOUT_SECONDS)
    genesis_file = arguments.cluster / "genesis.json"
    # The report includes the audit's findings, and fails if the audit was not saved.
    subprocess.run(
        build_command(arguments.kit, "save-audit", genesis=genesis_file, output=arguments.output)
    )
    server.release_barrier(Barrier.FINISHED)
    try:
        wait_for_arrivals(Barrier.STOPPED, hosts | loads, UPLOAD_TIMEOUT_SECONDS)
        server.release_barrier(Barrier.STOPPED)
    except TrialError as error:
        # The histories can be checked without a host's files.
        print(f"warning: {error}", file=sys.stderr)
        server.abort_trial(str(error))
    return start_ms


def write_report(arguments: Namespace, loads: set[str]) -> int:
    """Returns the exit code of `cordon-testkit report`."""
    output_directory = arguments.output
    metrics_file = output_directory / "metrics.jsonl.gz"
    with metrics_file.open("wb") as output:
        for file in sorted(output_directory.glob("hosts/*/metrics.jsonl.gz")):
            output.write(file.read_bytes())
            file.unlink()
    command = build_command(
        arguments.kit,
        "report",
        genesis=arguments.cluster / "genesis.json",
        preload=arguments.cluster,
        load=[output_directory / name for name in sorted(loads)],
        audit=output_directory,
        metrics=metrics_file,
        faults=arguments.faults or [],
        adversary_report=sorted(output_directory.glob("hosts/*/adversary.json")),
        warm_up_ms=arguments.warm_up_seconds * 1000,
        clock_error_ms=arguments.clock_error_ms,
        output=output_directory,
    )
    return subprocess.run(command).returncode


def run_coordinator(arguments: Namespace) -> int:
    output_directory = arguments.output
    hosts = set(read_http_addresses(arguments.cluster))
    loads = {get_load_name(index) for index in range(arguments.load_count)}
    directories = {name: output_directory / "hosts" / name for name in hosts}
    directories |= {name: output_directory / name for name in loads}
    with serve_barriers(arguments.coordinator, arguments.trial, directories) as server:
        # Participants that are connected learn of an error in the arguments at once.
        server.wait_for_arrivals(Barrier.CONNECTED, hosts | loads, arguments.timeout_seconds)
        output_directory.mkdir(parents=True)
        faults = read_faults(arguments.kit, arguments.cluster, arguments.faults)
        start_ms = release_barriers(arguments, server, hosts, loads)
    trial = {
        "start_ms": start_ms,
        "warm_up_ms": arguments.warm_up_seconds * 1000,
        "faults": [asdict(fault) for fault in faults],
    }
    (output_directory / "trial.json").write_text(json.dumps(trial) + "\n")
    exit_code = write_report(arguments, loads)
    if (output_directory / "report.json").exists():
        summary = format_summary(output_directory)
        (output_directory / "summary.txt").write_text(summary)
        print(summary, end="")
    return exit_code
