"""Releases a trial's barriers, audits the cluster, collects the results and checks them."""

import contextlib
import json
import shutil
import subprocess
import sys
import time
from argparse import Namespace
from collections.abc import Iterator
from dataclasses import asdict

from barriers import Barrier, BarrierServer, TrialError, serve_barriers
from clock_offset import read_clock_error_ms
from load_role import get_load_name
from trial_files import Fault, build_command, read_faults, read_http_addresses
from trial_summary import format_summary

# The time for the release of Barrier.READY to reach every participant.
START_DELAY_MS = 1500
# The load processes have their own timeouts; this one detects a lost load machine.
LOAD_TIMEOUT_SECONDS = 3600
UPLOAD_TIMEOUT_SECONDS = 60


@contextlib.contextmanager
def apply_splits(arguments: Namespace, faults: list[Fault], start_ms: int) -> Iterator[None]:
    """Submits the schedule's splits in the background. The report fails if one is missing."""
    if all(fault.action != "split" for fault in faults):
        yield
        return
    command = build_command(
        arguments.kit,
        "apply-splits",
        genesis=arguments.cluster / "genesis.json",
        faults=arguments.faults,
        start_ms=start_ms,
    )
    with subprocess.Popen(command) as process:
        try:
            yield
        finally:
            process.kill()


def release_barriers(
    arguments: Namespace,
    server: BarrierServer,
    hosts: set[str],
    loads: set[str],
    faults: list[Fault],
) -> int:
    """Returns the start of the load in Unix milliseconds."""
    start_seconds = time.monotonic()

    def wait_for_arrivals(barrier: Barrier, names: set[str], timeout_seconds: float) -> None:
        server.wait_for_arrivals(
            barrier, names & hosts, loads, timeout_seconds, arguments.max_lost_hosts
        )
        print(f"{barrier} after {time.monotonic() - start_seconds:.0f} s", file=sys.stderr)

    wait_for_arrivals(Barrier.PRELOADED, hosts | loads, arguments.timeout_seconds)
    server.release_barrier(Barrier.PRELOADED)
    wait_for_arrivals(Barrier.READY, hosts | loads, arguments.timeout_seconds)
    time.sleep(arguments.idle_seconds)
    start_ms = server.release_barrier(Barrier.READY, START_DELAY_MS)
    genesis_file = arguments.cluster / "genesis.json"
    with apply_splits(arguments, faults, start_ms):
        wait_for_arrivals(Barrier.FINISHED, loads, LOAD_TIMEOUT_SECONDS)
    # The report includes the audit's findings, and fails if the audit was not saved.
    subprocess.run(
        build_command(arguments.kit, "save-audit", genesis=genesis_file, output=arguments.output)
    )
    server.release_barrier(Barrier.FINISHED)
    try:
        wait_for_arrivals(Barrier.STOPPED, hosts | loads, UPLOAD_TIMEOUT_SECONDS)
    except TrialError as error:
        # The histories can be checked without a host's files.
        print(f"warning: {error}", file=sys.stderr)
        server.abort_trial(str(error))
    return start_ms


def write_report(arguments: Namespace) -> int:
    """Returns the exit code of `cordon-testkit report`."""
    output_directory = arguments.output
    metrics_file = output_directory / "metrics.jsonl.gz"
    trial = json.loads((output_directory / "trial.json").read_bytes())
    with metrics_file.open("ab") as output:
        for file in sorted(output_directory.glob("hosts/*/metrics.jsonl.gz")):
            output.write(file.read_bytes())
            file.unlink()
    command = build_command(
        arguments.kit,
        "report",
        genesis=arguments.cluster / "genesis.json",
        preload=arguments.cluster,
        load=[output_directory / name for name in trial["loads"]],
        audit=output_directory,
        metrics=metrics_file,
        faults=list(output_directory.glob("faults.jsonl")),
        adversary_report=sorted(output_directory.glob("hosts/*/adversary.json")),
        warm_up_ms=trial["warm_up_ms"],
        clock_error_ms=trial["clock_error_ms"],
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
        server.lost_hosts = hosts & set(arguments.lost_hosts)
        # Participants that are connected learn of an error in the arguments at once.
        server.wait_for_arrivals(
            Barrier.CONNECTED, hosts, loads, arguments.timeout_seconds, arguments.max_lost_hosts
        )
        output_directory.mkdir(parents=True)
        faults = read_faults(arguments.kit, arguments.cluster, arguments.faults)
        if arguments.faults:
            shutil.copy(arguments.faults, output_directory / "faults.jsonl")
        start_ms = release_barriers(arguments, server, hosts, loads, faults)
    trial = {
        "start_ms": start_ms,
        "warm_up_ms": arguments.warm_up_seconds * 1000,
        "clock_error_ms": arguments.clock_error_ms,
        "loads": sorted(loads),
        "lost_hosts": sorted(server.lost_hosts),
        "faults": [asdict(fault) for fault in faults],
    }
    (output_directory / "trial.json").write_text(json.dumps(trial) + "\n")
    return 0 if arguments.defer_check else check_trial(arguments)


def check_trial(arguments: Namespace) -> int:
    """Writes the report and the summary from the collected files."""
    output_directory = arguments.output
    exit_code = write_report(arguments)
    if (output_directory / "report.json").exists():
        trial = json.loads((output_directory / "trial.json").read_bytes())
        error_ms = read_clock_error_ms([output_directory / name for name in trial["loads"]])
        summary = f"Clock error between histories: at most {error_ms:.2f} ms\n"
        if error_ms > trial["clock_error_ms"]:
            summary += f"Undecided: real-time order, which allows {trial['clock_error_ms']} ms\n"
            exit_code = 1
        summary += format_summary(output_directory)
        (output_directory / "summary.txt").write_text(summary)
        print(summary, end="")
    return exit_code
