#!/usr/bin/env python3
"""Runs one machine's role in a trial on separate machines. See docs/testing.md.

Start all roles of a trial in any order. Each trial is a fresh cluster, and its load starts when
every host is ready. The coordinator exits with the code of `cordon-testkit report`.
"""

import argparse
import shutil
import signal
import sys
from pathlib import Path

from barriers import FILE_NAME_PATTERN, TrialError
from coordinator_role import check_trial, run_coordinator
from host_role import run_host
from load_role import run_load
from trial_files import run_testkit


def parse_path(text: str) -> Path:
    return Path(text).absolute()


def parse_address(text: str) -> tuple[str, int]:
    host, _, port = text.rpartition(":")
    if not host or not port.isdecimal():
        raise argparse.ArgumentTypeError(f"expected ADDRESS:PORT, got '{text}'")
    return host, int(port)


def parse_name(text: str) -> str:
    if not FILE_NAME_PATTERN.fullmatch(text):
        raise argparse.ArgumentTypeError(f"expected {FILE_NAME_PATTERN.pattern}, got '{text}'")
    return text


def initialize_cluster(arguments: argparse.Namespace) -> int:
    """Writes the directory that every machine gets, with one copy of the genesis file."""
    run_testkit(
        arguments.kit,
        "init-hosts",
        hosts=arguments.hosts,
        hosts_per_domain=arguments.hosts_per_domain,
        replicas=arguments.replicas,
        shards=[] if arguments.shards is None else arguments.shards,
        sites=arguments.sites,
        parameter=arguments.parameter,
        pin_domain=arguments.pin_domain,
        preload=arguments.preload,
        output=arguments.cluster,
    )
    for file in arguments.cluster.glob("hosts/*/genesis.json"):
        file.unlink()
    shutil.copy(arguments.preload / "preload.json", arguments.cluster)
    return 0


def create_parent_parsers() -> list[argparse.ArgumentParser]:
    """Returns the options of all subcommands, of all roles, and of the host and load roles."""
    parsers = [argparse.ArgumentParser(add_help=False) for _ in range(3)]
    add = parsers[0].add_argument
    kit_directory = Path(__file__).resolve().parents[1]
    add("--kit", type=parse_path, default=kit_directory, help="output of bin/package-testkit")
    add("--cluster", type=parse_path, required=True, help="directory that init writes")
    add = parsers[1].add_argument
    add("--coordinator", type=parse_address, required=True, help="its ADDRESS:PORT")
    add("--trial", type=parse_name, required=True, help="unique name; also seeds the traces")
    add("--timeout-seconds", type=int, default=400, help="limit of each step before the load")
    add = parsers[2].add_argument
    add("--work", type=parse_path, required=True, help="directory for data and cached state files")
    return parsers


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    subparsers = parser.add_subparsers(required=True)
    parents = create_parent_parsers()

    subparser = subparsers.add_parser("init", parents=parents[:1], help="create the cluster")
    subparser.set_defaults(run_subcommand=initialize_cluster)
    add = subparser.add_argument
    add("--hosts", type=parse_path, required=True, help="file with one ADDRESS[:PORT] a line")
    add("--hosts-per-domain", type=int, default=10, help="default: %(default)s")
    add("--replicas", default="7", help="group size; default: %(default)s")
    add("--shards", type=int, help="default: as for cordon init")
    add("--sites", type=int, default=0, help="labels this many consecutive runs of domains")
    add("--preload", type=parse_path, required=True, help="output of generate-preload")
    add("--parameter", action="append", default=[], help="genesis parameter, as NAME=VALUE")
    add("--pin-domain", action="append", default=[], help="gets a replica of every object")

    subparser = subparsers.add_parser("host", parents=parents, help="run one manager")
    subparser.set_defaults(run_subcommand=run_host)
    add = subparser.add_argument
    add("--name", type=parse_name, required=True, help="host name, such as d00-h00")
    add("--faults", type=parse_path, help="fault schedule, with at_ms from the start of the load")
    add("--java-options", default="", help="further JVM options of the manager only")
    add("--profile", nargs="*", default=[], help="hosts that record a JFR profile")

    subparser = subparsers.add_parser("load", parents=parents, help="send a share of the load")
    subparser.set_defaults(run_subcommand=run_load)
    add = subparser.add_argument
    add("--index", type=int, required=True, help="index of this load machine, from 0")
    add("--rate", type=float, required=True, help="requests/s of this machine")
    add("--seconds", type=int, default=135, help="duration with the ramp; default: %(default)s")
    add("--ramp-seconds", type=int, default=30, help="default: %(default)s")
    add("--read-back-rate", type=float, help="reads/s of this machine; default: --rate")
    add("--skip-read-back", action="store_true", help="leaves the check of P1 undecided")

    subparser = subparsers.add_parser("coordinator", parents=parents[:2], help="collect and check")
    subparser.set_defaults(run_subcommand=run_coordinator)
    add = subparser.add_argument
    add("--load-count", type=int, required=True, help="number of load machines")
    add("--faults", type=parse_path, help="the hosts' fault schedule")
    add("--idle-seconds", type=int, default=25, help="before the load; default: %(default)s")
    add("--warm-up-seconds", type=int, default=35, help="not measured; default: %(default)s")
    add("--clock-error-ms", type=int, default=10, help="as for report; default: %(default)s")
    add("--max-lost-hosts", type=int, default=0, help="continue without this many silent hosts")
    add("--lost-hosts", nargs="*", default=[], help="hosts that are known to be lost")
    add("--defer-check", action="store_true", help="exit after collecting; run check later")
    add("--output", type=parse_path, required=True, help="new directory for the results")

    subparser = subparsers.add_parser("check", parents=parents[:1], help="check a collected trial")
    subparser.set_defaults(run_subcommand=check_trial)
    subparser.add_argument("--output", type=parse_path, required=True, help="the coordinator's")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    # SystemExit runs the finally blocks that end the child processes.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated by SIGTERM"))
    try:
        return int(arguments.run_subcommand(arguments))
    except (TrialError, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 1


if __name__ == "__main__":
    sys.exit(main())
