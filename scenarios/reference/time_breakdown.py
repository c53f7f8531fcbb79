#!/usr/bin/env python3
"""Prints where the time of a checked trial went: the tail of each phase, and the machines' states.

See docs/testing.md. Times count from the end of the warm-up, except those of the start.
"""

import argparse
import gzip
import json
import math
import re
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path

from trial_summary import Interval, format_row, list_phases, read_intervals, select_intervals

STATES = ("compute", "network", "disk", "other", "steal", "idle")
DISK_THREAD_PREFIXES = ("cordon-disk", "cordon-log", "cordon-snapshot")
STAGES = ("order", "execution", "receipt")
LISTED_COUNT = 4
COMPLETION_PATTERN = re.compile(
    r"log_time_ms: (\d+) .* learner_change \{(?: shard: (\d+))? learner \{ replica_id: (\d+)"
    r"(?: host: (\d+))?.* complete: true"
)
CANDIDATE_PATTERN = re.compile(
    r"log_time_ms: (\d+) .* candidate_change \{.* replica_id: (\d+)[^}]*\} \}"
)


@dataclass(frozen=True)
class Receipt:
    second: float
    latency_ms: float
    load_name: str
    signers: list[str]


def get_percentile(values: Iterable[float], percent: float) -> float:
    sorted_values = sorted(values)
    return sorted_values[math.ceil(len(sorted_values) * percent / 100) - 1]


def format_tail(name: str, seconds: list[float]) -> str:
    half, most, last = (get_percentile(seconds, percent) for percent in (50, 90, 100))
    return f"\n{name} ({len(seconds)}): half {half:.2f} s, 90% {most:.2f} s, last {last:.2f} s"


def compute_state_percents(interval: Interval, network_process: str) -> dict[str, float]:
    """The manager's socket calls count as computing, and its storage threads as disk."""
    section = "machine_cpu_ms"
    rates = {name: interval.compute_rate(section, name) for name in interval.after[section]}
    disk_thread_rate = sum(
        interval.compute_rate("thread_cpu_ms", name)
        for name in interval.after.get("thread_cpu_ms", {})
        if name.startswith(DISK_THREAD_PREFIXES)
    )
    tunnel_rate = interval.compute_rate("process_cpu_ms", network_process)
    states = {
        "compute": interval.compute_rate("process_cpu_ms", "java") - disk_thread_rate,
        "network": rates["irq"] + rates["softirq"] + tunnel_rate,
        "disk": rates["iowait"] + disk_thread_rate,
        "steal": rates["steal"],
        "idle": rates["idle"],
    }
    states["other"] = sum(rates.values()) - sum(states.values())
    return {name: 100 * states[name] / sum(rates.values()) for name in STATES}


def format_states(name: str, intervals: list[Interval], network_process: str) -> str:
    percents = [compute_state_percents(interval, network_process) for interval in intervals]
    megabyte_rates = (
        statistics.mean(interval.compute_rate("io", counter) for interval in intervals) / 1e6
        for counter in ("sent_bytes", "disk_written_bytes")
    )
    return format_row(
        name,
        *(f"{statistics.mean(row[state] for row in percents):.1f}" for state in STATES),
        *(f"{rate:.2f}" for rate in megabyte_rates),
    )


class Trial:
    def __init__(self, directory: Path, network_process: str) -> None:
        self.directory = directory
        self.network_process = network_process
        self.settings = json.loads((directory / "trial.json").read_bytes())
        self.report = json.loads((directory / "report.json").read_bytes())
        self.origin_ms = self.settings["start_ms"] + self.settings["warm_up_ms"]
        self.hosts = sorted(path.name for path in directory.glob("hosts/*"))
        self.intervals = read_intervals(directory)
        self.receipts: list[Receipt] = []
        self.read_back_spans = [self.read_history(name) for name in self.settings["loads"]]

    def read_history(self, load_name: str) -> tuple[float, float]:
        """Adds the measured receipts, and returns the first and last second of the read-back."""
        read_back_seconds = []
        with gzip.open(self.directory / load_name / "history.jsonl.gz") as file:
            for entry in map(json.loads, file):
                start, end = (
                    (entry[name] / 1e6 - self.origin_ms) / 1000
                    for name in ("invoke_ns", "complete_ns")
                )
                if entry["phase"] == "read-back":
                    read_back_seconds += [start, end]
                elif start >= 0 and entry["outcome"] == "certified":
                    latency_ms = 1000 * (end - start)
                    self.receipts.append(Receipt(start, latency_ms, load_name, entry["signers"]))
        return min(read_back_seconds, default=0), max(read_back_seconds, default=0)

    def generate_state_lines(self, seconds: range, hosts: Iterable[str] = ()) -> Iterator[str]:
        """Yields a row for each role, and one for each of `hosts`."""
        groups: dict[str, list[Interval]] = {}
        for role in ("validator", "follower", "other"):
            groups[role] = select_intervals(self.intervals, role, seconds)
        intervals = [interval for group in groups.values() for interval in group]
        for host in hosts:
            groups[host] = [interval for interval in intervals if interval.after["host"] == host]
        yield format_row(f"{seconds.start}..{seconds.stop}", *STATES, "sent MB/s", "disk MB/s")
        for name, group in groups.items():
            if group:
                yield format_states(name, group, self.network_process)

    def generate_start_lines(self) -> Iterator[str]:
        intervals = {
            path.parent.name: Interval(0, "", *json.loads(path.read_bytes()))
            for path in self.directory.glob("hosts/*/start.json")
        }
        launch_ms = min(interval.before["time_ms"] for interval in intervals.values())
        ready_seconds = {
            host: (interval.after["time_ms"] - launch_ms) / 1000
            for host, interval in intervals.items()
        }
        hosts = sorted(ready_seconds, key=ready_seconds.__getitem__)
        yield format_tail("Hosts ready after the launch", list(ready_seconds.values()))
        yield format_row("", *STATES, "sent MB/s", "disk MB/s")
        first_intervals = [intervals[host] for host in hosts[: math.ceil(0.9 * len(hosts))]]
        yield format_states("first 90%", first_intervals, self.network_process)
        for host in hosts[-LISTED_COUNT:]:
            yield format_states(host, [intervals[host]], self.network_process)

    def generate_request_lines(self, seconds: range) -> Iterator[str]:
        receipts = [item for item in self.receipts if seconds.start <= item.second < seconds.stop]
        median_ms, p99_ms = (
            get_percentile((item.latency_ms for item in receipts), percent) for percent in (50, 99)
        )
        yield f"\nReceipts ({len(receipts)}): median {median_ms:.0f} ms, p99 {p99_ms:.0f} ms"
        intervals = select_intervals(self.intervals, "other", seconds)

        def sum_rates(name: str) -> float:
            return sum(item.compute_rate("metrics", f"cordon_{name}") for item in intervals)

        if batch_rate := sum_rates("replica_proposed_batches_total"):
            for stage in STAGES:
                wait_ms = 1000 * sum_rates(f"replica_{stage}_wait_seconds_total") / batch_rate
                yield f"Mean time from a batch's proposal to its {stage}: {wait_ms:.0f} ms"
        slow_receipts = [item for item in receipts if item.latency_ms >= p99_ms]
        shares_by_signer: dict[str, list[int]] = defaultdict(lambda: [0, 0])
        for item in receipts:
            for signer in item.signers:
                shares_by_signer[signer][item.latency_ms >= p99_ms] += 1
        signers = sorted(shares_by_signer, key=lambda host: -shares_by_signer[host][1])
        for signer in signers[:LISTED_COUNT]:
            fast_count, slow_count = shares_by_signer[signer]
            yield (
                f"{signer} signed {slow_count / len(slow_receipts):.0%} of the slowest 1%,"
                f" and {(fast_count + slow_count) / len(receipts):.1%} of all"
            )
        counts = Counter(int(item.second) for item in slow_receipts)
        yield f"Slowest 1% by second: {dict(counts.most_common(LISTED_COUNT))}"
        load_counts = Counter(item.load_name for item in slow_receipts)
        yield f"Slowest 1% by load machine: {dict(load_counts.most_common(LISTED_COUNT))}"
        yield from self.generate_state_lines(seconds, signers[:LISTED_COUNT])

    def generate_copy_lines(self, fault_ms: float, end_ms: float) -> Iterator[str]:
        """Covers the copies that were started between the two times, which are Unix times."""
        text = (self.directory / "management.txt").read_text()
        start_seconds = {
            replica_id: (int(time_ms) - fault_ms) / 1000
            for time_ms, replica_id in CANDIDATE_PATTERN.findall(text)
            if fault_ms <= int(time_ms) < end_ms
        }
        completions: dict[str, tuple[float, str, str]] = {}
        for time_ms, shard, replica_id, host in COMPLETION_PATTERN.findall(text):
            if replica_id in start_seconds and int(time_ms) >= fault_ms:
                second = (int(time_ms) - fault_ms) / 1000
                completions.setdefault(
                    replica_id, (second, shard or "0", self.hosts[int(host or 0)])
                )
        if not completions:
            return
        seconds = [second for second, _, _ in completions.values()]
        yield format_tail("New copies complete after the fault", seconds)
        last_ids = sorted(completions, key=completions.__getitem__)[-LISTED_COUNT:]
        for replica_id in last_ids:
            second, shard, host = completions[replica_id]
            yield f"Shard {shard} on {host}: {start_seconds[replica_id]:.1f} to {second:.1f} s"
        fault_second = int(fault_ms - self.origin_ms) // 1000
        yield from self.generate_state_lines(
            range(fault_second, fault_second + math.ceil(get_percentile(seconds, 90))),
            sorted({completions[replica_id][2] for replica_id in last_ids}),
        )

    def generate_lines(self) -> Iterator[str]:
        yield from self.generate_start_lines()
        for phase in list_phases(self.directory, len(self.report["timeline"])):
            yield from self.generate_request_lines(phase)
        times_ms = [self.settings["start_ms"] + fault["at_ms"] for fault in self.settings["faults"]]
        for fault_ms, end_ms in zip(times_ms, [*times_ms[1:], math.inf], strict=False):
            yield from self.generate_copy_lines(fault_ms, end_ms)
        start = min(span[0] for span in self.read_back_spans)
        if durations := [span[1] - start for span in self.read_back_spans if span[1]]:
            yield format_tail("Load machines that have read back", durations)
            yield from self.generate_state_lines(range(int(start), int(start + max(durations))))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="the coordinator's output")
    parser.add_argument("--network-process", default="", help="name of a tunnel's process")
    arguments = parser.parse_args()
    print(*Trial(arguments.directory, arguments.network_process).generate_lines(), sep="\n")


if __name__ == "__main__":
    main()
