"""Formats a trial's report and samples as tables. Times count from the end of the warm-up."""

import gzip
import json
import re
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

WINDOW_SECONDS = 5
ROLES = ("validator", "follower", "other", "hostile")
MIN_LISTED_THREAD_PERCENT = 0.5
MAX_LISTED_ITEMS = 20


@dataclass(frozen=True)
class Interval:
    """Two consecutive samples of one host. `second` is their midpoint."""

    second: float
    role: str
    before: dict[str, Any]
    after: dict[str, Any]

    def compute_rate(self, section: str, name: str) -> float:
        """Returns a counter's increase per second."""
        before, after = self.before[section].get(name, 0), self.after[section].get(name, 0)
        # The round restarts from 0 in each epoch. CPU time decreases only if a thread has ended.
        increase = after if after < before and section == "metrics" else after - before
        return float(1000 * max(0, increase) / (self.after["time_ms"] - self.before["time_ms"]))

    def compute_busy_percent(self) -> float:
        section = "machine_cpu_ms"
        rates = {name: self.compute_rate(section, name) for name in self.after[section]}
        return 100 - 100 * (rates["idle"] + rates["iowait"]) / sum(rates.values())

    def compute_cpu_shares(self) -> dict[str, float]:
        """Returns percentages of a core. Kernel threads count as other processes."""
        section = "machine_cpu_ms"
        percents = {name: self.compute_rate(section, name) / 10 for name in self.after[section]}
        jvm_percent = 100 * self.compute_rate("metrics", "process_cpu_seconds_total")
        process_percent = percents["user"] + percents["nice"] + percents["system"]
        return {
            "JVM": jvm_percent,
            "other processes": process_percent - jvm_percent,
            "interrupts": percents["irq"] + percents["softirq"],
            "steal": percents["steal"],
        }


def get_role(sample: dict[str, Any], compromise_times_ms: dict[str, float]) -> str:
    if sample["time_ms"] > compromise_times_ms.get(sample["host"], float("inf")):
        return "hostile"
    if sample["metrics"].get("cordon_consensus_validator"):
        return "validator"
    return "follower" if sample["metrics"].get("cordon_consensus_round") else "other"


def read_intervals(directory: Path) -> list[Interval]:
    trial = json.loads((directory / "trial.json").read_bytes())
    origin_ms = trial["start_ms"] + trial["warm_up_ms"]
    compromise_times_ms = {
        host: trial["start_ms"] + fault["at_ms"]
        for fault in trial["faults"]
        if fault["action"] == "compromise"
        for host in fault["hosts"]
    }
    intervals = []
    last_samples: dict[str, dict[str, Any]] = {}
    with gzip.open(directory / "metrics.jsonl.gz") as file:
        for sample in map(json.loads, file):
            if before := last_samples.get(sample["host"]):
                second = ((before["time_ms"] + sample["time_ms"]) / 2 - origin_ms) / 1000
                role = get_role(sample, compromise_times_ms)
                intervals.append(Interval(second, role, before, sample))
            last_samples[sample["host"]] = sample
    return intervals


def select_intervals(intervals: list[Interval], role: str, seconds: range) -> list[Interval]:
    return [
        interval
        for interval in intervals
        if interval.role == role and seconds.start <= interval.second < seconds.stop
    ]


def format_median(values: Iterable[float]) -> str:
    value_list = list(values)
    return f"{statistics.median(value_list):.1f}" if value_list else "-"


def format_row(*cells: object) -> str:
    return " ".join(f"{cell!s:>9}" for cell in cells)


def format_window(window: dict[str, Any], intervals: list[Interval], seconds: range) -> str:
    latency = window["latency_ms"] or {}
    return format_row(
        f"{seconds.start}..{seconds.stop}",
        window["requests_sent"],
        window["requests_failed"],
        *(f"{latency[name]:.1f}" if latency else "-" for name in ("p50", "p99")),
        format_median(
            interval.compute_rate("metrics", "cordon_consensus_round")
            for interval in select_intervals(intervals, "validator", seconds)
        ),
        *(
            format_median(
                map(Interval.compute_busy_percent, select_intervals(intervals, role, seconds))
            )
            for role in ROLES
        ),
    )


def format_threads(intervals: list[Interval]) -> str:
    percents: dict[str, float] = defaultdict(float)
    for interval in intervals:
        for name in interval.after["thread_cpu_ms"]:
            percents[name] += interval.compute_rate("thread_cpu_ms", name) / 10 / len(intervals)
    return ", ".join(
        f"{name} {percent:.1f}"
        for name, percent in sorted(percents.items(), key=lambda item: -item[1])
        if percent >= MIN_LISTED_THREAD_PERCENT
    )


def format_cpu_shares(intervals: list[Interval]) -> str:
    shares = [interval.compute_cpu_shares() for interval in intervals]
    return ", ".join(
        f"{name} {statistics.mean(share[name] for share in shares):.1f}" for name in shares[0]
    )


def count_failure_reasons(directory: Path, warm_up_ms: int) -> Counter[str]:
    """Counts the measured requests without a receipt. Numbers in a reason become N."""
    counts: Counter[str] = Counter()
    for path in directory.glob("load-*/history.jsonl.gz"):
        with gzip.open(path) as file:
            for entry in (json.loads(line) for line in file if b'"reason"' in line):
                if entry["outcome"] != "certified" and entry["request"]["at_ms"] >= warm_up_ms:
                    counts[entry["outcome"] + ": " + re.sub(r"\d+", "N", entry["reason"])] += 1
    return counts


def generate_outcome_lines(directory: Path, report: dict[str, Any]) -> Iterator[str]:
    trial = json.loads((directory / "trial.json").read_bytes())
    yield f"Lost hosts: {' '.join(trial['lost_hosts']) or 'none'}"
    yield f"Failed requests: {report['requests_failed']} of {report['requests_sent']}"
    if window := report.get("from_fault"):
        yield (
            f"Failed from the first fault on: {window['requests_failed']} of "
            f"{window['requests_sent']} ({window['failed_percent']:.3f}%)"
        )
    reasons = count_failure_reasons(directory, trial["warm_up_ms"])
    reasons["certified after the timeout"] = report["requests_failed"] - reasons.total()
    for reason, count in (+reasons).most_common(MAX_LISTED_ITEMS):
        yield f"{count:>9} {json.dumps(reason)}"
    yield f"Read-back: {json.dumps(report['read_back'])}"
    yield f"Longest outage of an object: {report['max_object_outage_ms']:.0f} ms"
    if (hosts := report.get("correct_purgatory_hosts")) is not None:
        yield f"Correct hosts in purgatory: {len(hosts)} {' '.join(hosts)}".rstrip()
    yield f"Substitutions: {len(report.get('substitutions', []))}"
    for name in ("recoveries", "splits", "violations", "captured_violations", "undecided"):
        if name in report:
            yield f"{name.replace('_', ' ').capitalize()}: {len(report[name])}"
            yield from (f"  {json.dumps(item)}" for item in report[name][:MAX_LISTED_ITEMS])


def list_phases(directory: Path, second_count: int) -> list[range]:
    """Splits the measured seconds at the first fault."""
    trial = json.loads((directory / "trial.json").read_bytes())
    fault_seconds = [int(fault["at_ms"] - trial["warm_up_ms"]) // 1000 for fault in trial["faults"]]
    split_second = max(0, min([second_count, *fault_seconds]))
    return [phase for phase in (range(split_second), range(split_second, second_count)) if phase]


def list_phase_windows(report: dict[str, Any]) -> list[dict[str, Any]]:
    """Returns the requests of each phase that has any. Without a fault, that is the whole run."""
    windows = (
        [report["before_fault"], report["from_fault"]] if report.get("from_fault") else [report]
    )
    return [window for window in windows if window["requests_sent"]]


def generate_lines(directory: Path) -> Iterator[str]:
    report = json.loads((directory / "report.json").read_bytes())
    intervals = read_intervals(directory)
    second_count = len(report["timeline"])
    phases = list_phases(directory, second_count)
    yield from generate_outcome_lines(directory, report)
    yield "\nBy time, then by phase. The last columns are the median machine's CPU use in percent."
    yield format_row("seconds", "sent", "failed", "p50 ms", "p99 ms", "rounds/s", *ROLES)
    for window in report["windows"]:
        start = window["start_ms"] // 1000
        yield format_window(window, intervals, range(second_count)[start : start + WINDOW_SECONDS])
    for phase, window in zip(phases, list_phase_windows(report), strict=False):
        yield format_window(window, intervals, phase)
    for phase in phases:
        yield f"\nMean CPU use by thread in seconds {phase.start}..{phase.stop}, percent of a core"
        for role in ROLES:
            if selected := select_intervals(intervals, role, phase):
                yield f"{role:>9}: {format_threads(selected)}"
                yield f"{'':>9}  machine: {format_cpu_shares(selected)}"
    if groups := report.get("requests_by_hostile_members"):
        yield "\nFrom the first compromise, by the object's largest number of hostile members"
        yield format_row("hostile", "objects", "sent", "failed", "last ms", "p50 ms", "p99 ms")
        for group in groups:
            latency = group["latency_ms"] or {}
            counts = ("hostile_member_count", "object_count", "requests_sent", "requests_failed")
            cells = [group[name] for name in (*counts, "last_failure_ms")]
            yield format_row(*cells, latency.get("p50"), latency.get("p99"))
    if (sanctions := report.get("correct_host_sanctions")) is not None:
        yield f"\nSanctions of correct hosts: {len(sanctions)}"
        yield from map(json.dumps, sanctions[:MAX_LISTED_ITEMS])
    if (substitutions := report.get("substitutions")) is not None:
        yield f"Substitutions: {len(substitutions)}"


def format_summary(directory: Path) -> str:
    return "".join(f"{line}\n" for line in generate_lines(directory))
