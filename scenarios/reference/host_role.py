"""Runs one manager from an empty data directory, and applies its part of the fault schedule."""

import contextlib
import hashlib
import json
import os
import shutil
import signal
import subprocess
import threading
import time
from argparse import Namespace
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from functools import partial
from http import HTTPStatus
from pathlib import Path

from barriers import POLL_SECONDS, Barrier, BarrierClient, TrialError, join_trial
from manager_process import ManagerProcess
from sampling import fetch_page, record_samples, sample_machine
from trial_files import Fault, create_empty_directory, read_faults, read_http_addresses, run_testkit

STOP_TIMEOUT_SECONDS = 15
RESULT_FILE_NAMES = (
    "manager.log",
    "metrics.jsonl.gz",
    "start.json",
    "adversary.json",
    "profile.jfr",
)
PROFILE_OPTION = (
    "-XX:StartFlightRecording:filename=profile.jfr,settings=none,+jdk.GCPhasePause#enabled=true,"
    "+jdk.CPUTimeSample#enabled=true,+jdk.CPUTimeSample#throttle=20ms"
)


def copy_host_directory(cluster_directory: Path, host: str, parent_directory: Path) -> Path:
    directory = parent_directory / host
    shutil.copytree(cluster_directory / "hosts" / host, directory)
    (directory / "genesis.json").symlink_to(cluster_directory / "genesis.json")
    return directory


def link_initial_state(arguments: Namespace, host_directory: Path) -> None:
    """Builds the host's state files once per genesis file. Managers only read them."""
    digest = hashlib.sha256((host_directory / "genesis.json").read_bytes()).hexdigest()
    cache_directory = arguments.work / f"initial-state-{arguments.name}-{digest[:16]}"
    state_directory = host_directory / "initial-state"
    if not cache_directory.exists():
        state_directory.mkdir()
        run_testkit(arguments.kit, "preload", config=host_directory, preload=arguments.cluster)
        state_directory.rename(cache_directory)
    state_directory.symlink_to(cache_directory)


def build_manager_command(arguments: Namespace, directory: Path, faults: list[Fault]) -> list[str]:
    """The hosts of one `compromise` line collude, so two lines are independent attacks."""
    compromises = [fault for fault in faults if fault.action == "compromise"]
    if not compromises:
        return [str(arguments.kit / "manager"), arguments.name]
    if len(compromises) > 1:
        raise TrialError(f"{arguments.faults} compromises {arguments.name} more than once")
    with (directory / "coalition.list").open("w") as file:
        for host in compromises[0].hosts:
            print(copy_host_directory(arguments.cluster, host, directory / "coalition"), file=file)
    return [
        str(arguments.kit / "adversary"),
        f"--config={arguments.name}",
        f"--behavior={','.join(compromises[0].behaviors)}",
        "--coalition=coalition.list",
        "--report=adversary.json",
        "--attack-on-stdin",
    ]


def wait_until_ready(
    process: subprocess.Popen[bytes],
    address: tuple[str, int],
    client: BarrierClient,
    timeout_seconds: float,
) -> None:
    deadline = time.monotonic() + timeout_seconds
    while (response := fetch_page(address, "/readyz"))[0] != HTTPStatus.OK:
        if process.poll() is not None:
            raise TrialError(f"the manager exited with {process.returncode}; its log is in --work")
        if time.monotonic() > deadline:
            raise TrialError(f"/readyz after {timeout_seconds} s: {response[1].strip()}")
        # Raises if another participant has aborted the trial.
        client.wait_for_release(Barrier.CONNECTED)
        time.sleep(1)


def apply_faults(
    manager: ManagerProcess,
    faults: list[Fault],
    start_ms: int,
    stop_event: threading.Event,
) -> None:
    steps: list[tuple[float, Callable[[], None]]] = []
    for fault in faults:
        unix_seconds = (start_ms + fault.at_ms) / 1000
        if fault.action == "compromise":
            steps.append((unix_seconds, partial(manager.start_attack, unix_seconds)))
        elif fault.action == "kill":
            steps.append((unix_seconds, partial(manager.send_signal, signal.SIGKILL)))
        elif fault.action == "restart":
            steps.append((unix_seconds, partial(manager.restart_process, fault.disk)))
        else:
            end_seconds = unix_seconds + fault.duration_ms / 1000
            steps.append((unix_seconds, partial(manager.send_signal, signal.SIGSTOP)))
            steps.append((end_seconds, partial(manager.send_signal, signal.SIGCONT)))
    for unix_seconds, apply_step in sorted(steps, key=lambda step: step[0]):
        if stop_event.wait(unix_seconds - time.time()):
            raise TrialError("the load ended before the fault schedule")
        apply_step()


def prepare_host(arguments: Namespace, directory: Path) -> list[Fault]:
    """Fills `directory`, and returns this host's faults."""
    create_empty_directory(directory)
    faults = read_faults(arguments.kit, arguments.cluster, arguments.faults)
    link_initial_state(arguments, copy_host_directory(arguments.cluster, arguments.name, directory))
    return [fault for fault in faults if arguments.name in fault.hosts]


def run_manager(
    arguments: Namespace, directory: Path, faults: list[Fault], client: BarrierClient
) -> None:
    address = read_http_addresses(arguments.cluster)[arguments.name]
    command = build_manager_command(arguments, directory, faults)
    is_profiled = arguments.name in arguments.profile
    java_options = [
        os.getenv("CORDON_JAVA_OPTIONS", ""),
        arguments.java_options,
        PROFILE_OPTION if is_profiled else "",
    ]
    client.wait_for_release(Barrier.PRELOADED)
    launch_sample = sample_machine()
    stop_event = threading.Event()
    manager = ManagerProcess(command, directory / arguments.name, " ".join(java_options))
    with contextlib.closing(manager), ThreadPoolExecutor() as executor:
        try:
            sample_arguments = (manager.get_process_id, directory / "metrics.jsonl.gz", stop_event)
            sampler = executor.submit(record_samples, arguments.name, address, *sample_arguments)
            # Half of the coordinator's timeout, so that the error names the manager's reason.
            wait_until_ready(manager.process, address, client, arguments.timeout_seconds / 2)
            (directory / "start.json").write_text(json.dumps([launch_sample, sample_machine()]))
            start_ms = client.wait_for_release(Barrier.READY)
            injector = executor.submit(apply_faults, manager, faults, start_ms, stop_event)
            client.wait_for_release(Barrier.FINISHED)
            if is_profiled or "-XX:AOTMode=record" in arguments.java_options:
                # The JVM writes the recording when it exits.
                manager.process.terminate()
                with contextlib.suppress(subprocess.TimeoutExpired):
                    manager.process.wait(STOP_TIMEOUT_SECONDS)
        finally:
            stop_event.set()
            manager.send_signal(signal.SIGKILL)
        sampler.result()
        injector.result()


def run_host(arguments: Namespace) -> int:
    directory = arguments.work / f"trial-{arguments.name}"
    # The preparation overlaps the end of the previous trial.
    preparation = ThreadPoolExecutor().submit(prepare_host, arguments, directory)
    with join_trial(
        arguments.coordinator, arguments.trial, arguments.name, arguments.timeout_seconds
    ) as client:
        while wait([preparation], POLL_SECONDS).not_done:
            # The coordinator counts a host without requests as lost.
            client.wait_for_release(Barrier.CONNECTED)
        try:
            run_manager(arguments, directory, preparation.result(), client)
        finally:
            with contextlib.suppress(ConnectionRefusedError):
                client.upload_files([directory / name for name in RESULT_FILE_NAMES])
    return 0
