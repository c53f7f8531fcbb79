"""Runs scenarios with cordon-testkit and checks their conditions. See docs/fault-scenarios.md."""

import argparse
import json
import subprocess
import sys
from pathlib import Path

from catalog import SCENARIOS, Scenario
from conditions import check_no_crash_or_violation
from results import JsonObject, RunResult, read_json_lines

SCENARIO_DIRECTORY = Path(__file__).resolve().parent
TESTKIT = SCENARIO_DIRECTORY.parents[1] / "bin" / "cordon-testkit"


def run_testkit(directory: Path, command: str, options: str, *paths: str | Path) -> int:
    with open(directory / "testkit.log", "a") as log:
        arguments = [TESTKIT, command, *options.split(), *paths]
        return subprocess.run(arguments, stdout=log, stderr=log, check=False).returncode


def write_json_lines(path: Path, lines: list[JsonObject]) -> None:
    path.write_text("".join(json.dumps(line) + "\n" for line in lines))


def write_trace(scenario: Scenario, directory: Path) -> None:
    """Generates the peak rate throughout, and keeps a share of it outside the burst."""
    peak_rate = scenario.burst.rate if scenario.burst else scenario.rate
    options = f"--rate {peak_rate} --seconds {scenario.seconds} --prescriptions 2000"
    run_testkit(directory, "generate", options, "--output", directory)
    if burst := scenario.burst:
        lines = read_json_lines(directory / "trace.jsonl")
        kept_lines = [
            line
            for index, line in enumerate(lines)
            if line["at_ms"] < 0
            or burst.start_ms <= line["at_ms"] < burst.end_ms
            or index % (peak_rate // scenario.rate) == 0
        ]
        write_json_lines(directory / "trace.jsonl", kept_lines)


def write_faults(name: str, scenario: Scenario, directory: Path) -> None:
    """Copies the schedule, or draws one that never restarts scenario.long_lived_domains."""
    if scenario.long_lived_domains:
        options = f"--domains {scenario.domains} --hosts-per-domain {scenario.hosts_per_domain}"
        options += f" --seconds {scenario.seconds}"
        run_testkit(directory, "generate-faults", options, "--output", directory)
        faults = [
            fault
            for fault in read_json_lines(directory / "faults.jsonl")
            if fault["action"] not in ("kill", "restart")
            or not fault["targets"][0].startswith(scenario.long_lived_domains)
        ]
    else:
        faults = read_json_lines(SCENARIO_DIRECTORY / (scenario.fault_file or f"{name}.jsonl"))
    write_json_lines(directory / "faults.jsonl", faults)


def run_scenario(name: str, scenario: Scenario, directory: Path, base_port: int | None) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    for stale_file in ("testkit.log", "trace.jsonl", "result/report.json"):
        (directory / stale_file).unlink(missing_ok=True)
    write_trace(scenario, directory)
    write_faults(name, scenario, directory)
    options = f"--domains {scenario.domains} --hosts-per-domain {scenario.hosts_per_domain}"
    options += f" --objects {scenario.objects} --replicas {scenario.replicas} {scenario.options}"
    if base_port is not None:
        options += f" --base-port {base_port}"
    paths: list[str | Path] = [
        "--trace",
        directory / "trace.jsonl",
        "--faults",
        directory / "faults.jsonl",
    ]
    run_testkit(directory, "scenario", options, *paths, "--output", directory / "result")


def check_scenario(name: str, scenario: Scenario, directory: Path) -> bool:
    print(f"{name}:")
    if not (directory / "result" / "report.json").exists():
        print(f"  FAIL no report.json; see {directory / 'testkit.log'}", flush=True)
        return False
    result = RunResult(directory)
    print(f"       {result.format_summary()}")
    verdicts = [check(result) for check in (check_no_crash_or_violation, *scenario.conditions)]
    for passed, measurement in verdicts:
        print(f"  {'ok  ' if passed else 'FAIL'} {measurement}", flush=True)
    return all(passed for passed, _ in verdicts)


def main() -> int:
    parser = argparse.ArgumentParser(prog="fault-scenarios", description=__doc__)
    parser.add_argument(
        "names", nargs="*", help=f"default: all but soak*; of {', '.join(SCENARIOS)}"
    )
    parser.add_argument("--output", type=Path, required=True, help="gets a directory per scenario")
    parser.add_argument("--check-only", action="store_true", help="check earlier results again")
    parser.add_argument("--base-port", type=int, help="the first of the hosts' three ports")
    arguments = parser.parse_args()
    if unknown_names := [name for name in arguments.names if name not in SCENARIOS]:
        parser.error(f"unknown scenarios {unknown_names}; expected some of {list(SCENARIOS)}")
    failed_names = []
    for name in arguments.names or [name for name in SCENARIOS if "soak" not in name]:
        directory = arguments.output.resolve() / name
        if not arguments.check_only:
            run_scenario(name, SCENARIOS[name], directory, arguments.base_port)
        if not check_scenario(name, SCENARIOS[name], directory):
            failed_names.append(name)
    print(f"failed scenarios: {', '.join(failed_names) or 'none'}")
    return 1 if failed_names else 0


if __name__ == "__main__":
    sys.exit(main())
