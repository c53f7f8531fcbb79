"""The kit, the cluster directory and the fault schedule of a trial."""

import json
import shutil
import subprocess
from dataclasses import dataclass
from pathlib import Path

from barriers import TrialError

SUPPORTED_ACTIONS = ("compromise", "kill", "pause", "restart", "split")
SUPPORTED_DISKS = ("keep", "empty")


@dataclass(frozen=True)
class Fault:
    at_ms: float
    action: str
    hosts: list[str]
    disk: str
    duration_ms: float
    behaviors: list[str]


def build_command(kit_directory: Path, subcommand: str, **options: object) -> list[str]:
    """Returns a cordon-testkit command. A list repeats its option."""
    command = [str(kit_directory / "cordon-testkit"), subcommand]
    for name, value in options.items():
        values = value if isinstance(value, list) else [value]
        command += [f"--{name.replace('_', '-')}={item}" for item in values]
    return command


def run_testkit(kit_directory: Path, subcommand: str, **options: object) -> str:
    """Returns the command's standard output."""
    command = build_command(kit_directory, subcommand, **options)
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode != 0:
        raise TrialError(f"{subcommand} exited with {result.returncode}: {result.stderr.strip()}")
    return result.stdout


def read_http_addresses(cluster_directory: Path) -> dict[str, tuple[str, int]]:
    """Returns the monitoring address of each host, by host name."""
    genesis = json.loads((cluster_directory / "genesis.json").read_bytes())
    hosts = genesis["membership"]["hosts"]
    return {host["name"]: (host["address"], host["http_port"]) for host in hosts}


def read_faults(kit_directory: Path, cluster_directory: Path, file: Path | None) -> list[Fault]:
    if file is None:
        return []
    genesis_file = cluster_directory / "genesis.json"
    text = run_testkit(kit_directory, "resolve-faults", genesis=genesis_file, faults=file)
    faults = [Fault(**fields) for fields in json.loads(text)]
    for fault in faults:
        if fault.action not in SUPPORTED_ACTIONS:
            raise TrialError(f"{file}: action must be in {SUPPORTED_ACTIONS}, got {fault.action}")
        if fault.disk not in SUPPORTED_DISKS:
            raise TrialError(f"{file}: disk must be in {SUPPORTED_DISKS}, got {fault.disk}")
    return faults


def create_empty_directory(directory: Path) -> Path:
    """Deletes what the previous trial left in `directory`."""
    if directory.exists():
        shutil.rmtree(directory)
    directory.mkdir(parents=True)
    return directory
