"""Each condition returns whether it holds, and the measurement that decided it."""

from collections import Counter, defaultdict
from collections.abc import Callable
from itertools import pairwise
from statistics import linear_regression, median

from results import JsonObject, RunResult, read_json_lines

Verdict = tuple[bool, str]

MIB = 1 << 20
REPLACEMENT_LIMIT_MS = 30_000
RESUMPTION_LIMIT_MS = 3_000
FAILOVER_LIMIT_MS = 500
# A pause resets no connection, so it adds the election timeout of 1,500 ms.
PAUSE_FAILOVER_LIMIT_MS = 1_750
OVERLOAD_RECEIPT_LIMIT_MS = 2_500
OVERLOAD_REFUSAL_LIMIT_MS = 500


def check_no_crash_or_violation(result: RunResult) -> Verdict:
    """The testkit's checks include double placement and host capacity."""
    violations = result.report["violations"] + result.report["captured_violations"]
    excluded = result.report.get("excluded_domains", [])
    return not violations and not excluded, f"violations: {violations[:3]}; excluded: {excluded}"


def check_all_decided(result: RunResult) -> Verdict:
    undecided, read_back = result.report["undecided"], result.report["read_back"]
    return (
        not undecided and read_back["certified"] == read_back["selected"],
        f"undecided checks: {undecided[:3]};"
        f" read back {read_back['certified']} of {read_back['selected']}",
    )


def check_no_purgatory(result: RunResult) -> Verdict:
    hosts = result.report["purgatory_hosts"]
    return not hosts, f"hosts in purgatory: {hosts}"


def check_only_targets_in_purgatory(result: RunResult) -> Verdict:
    targets = tuple(target for fault in result.faults for target in fault["targets"])
    others = [host for host in result.report["purgatory_hosts"] if not host.startswith(targets)]
    return not others, f"hosts in purgatory without a fault: {others}"


def check_no_correct_host_in_purgatory(result: RunResult) -> Verdict:
    attacks = [fault for fault in result.faults if fault["action"] == "compromise"]
    hostile = tuple(target for attack in attacks for target in attack["targets"])
    correct = [host for host in result.report["purgatory_hosts"] if not host.startswith(hostile)]
    return not correct, f"correct hosts in purgatory: {correct}"


def check_no_conviction(result: RunResult) -> Verdict:
    causes = Counter(cause for view in result.views for cause in view.removal_causes)
    return not causes, f"removed replicas: {dict(causes)}"


def check_no_failed_request(result: RunResult) -> Verdict:
    failed_count = result.report["requests_failed"]
    return failed_count == 0, f"failed requests: {failed_count}"


def check_no_overload_failure(result: RunResult) -> Verdict:
    failed_count = sum("OVERLOADED" in request.reason for request in result.requests)
    return failed_count == 0, f"requests that failed for overload: {failed_count}"


def check_service_from(result: RunResult, start_ms: int, end_ms: float = float("inf")) -> Verdict:
    requests = result.list_requests(start_ms, end_ms)
    failed_count = sum(not request.is_certified() for request in requests)
    return (
        bool(requests) and failed_count == 0,
        f"failed requests from {start_ms} to {end_ms} ms: {failed_count} of {len(requests)}",
    )


def check_no_service(result: RunResult, start_ms: int, end_ms: float = float("inf")) -> Verdict:
    requests = [request for request in result.list_requests(start_ms) if request.end_ms < end_ms]
    certified_count = sum(request.outcome == "certified" for request in requests)
    return (
        bool(requests) and certified_count == 0,
        f"receipts from {start_ms} to {end_ms} ms: {certified_count} of {len(requests)} requests",
    )


def check_refusals(result: RunResult, start_ms: int, end_ms: int) -> Verdict:
    outcomes = Counter(request.outcome for request in result.list_requests(start_ms, end_ms))
    return set(outcomes) == {
        "refused"
    }, f"outcomes from {start_ms} to {end_ms} ms: {dict(outcomes)}"


def check_resumption(result: RunResult, heal_ms: int) -> Verdict:
    """Service is back when every request of the first second after heal_ms has its receipt."""
    requests = result.list_requests(heal_ms, heal_ms + 1_000)
    delay_ms = max(request.end_ms for request in requests) - heal_ms
    return (
        all(request.is_certified() for request in requests) and delay_ms <= RESUMPTION_LIMIT_MS,
        f"the first second's requests ended {delay_ms:.0f} ms after the heal",
    )


def check_replacements(result: RunResult) -> Verdict:
    """Counts from the fault, which is stricter than P4's time from the conviction."""
    recoveries = result.report["recoveries"]
    times_ms = [recovery["recovery_ms"] for recovery in recoveries]
    restored_ms = [recovery["copies_restored_ms"] for recovery in recoveries]
    counts = [recovery["replica_count"] for recovery in recoveries]
    return (
        sum(counts) > 0
        and all(time_ms is not None and time_ms <= REPLACEMENT_LIMIT_MS for time_ms in times_ms),
        f"convicted replicas by fault: {counts}; replaced after {times_ms} ms;"
        f" copies restored after {restored_ms} ms",
    )


def check_lost_replicas(result: RunResult, min_replica_count: int) -> Verdict:
    """Follows each replica that the first fault killed, whether it is convicted or displaced."""
    fault = result.faults[0]
    targets = tuple(fault["targets"])
    lost_count = 0
    delays_ms = []
    for index, view in result.get_views_at(fault["at_ms"]).items():
        if count := sum(host.startswith(targets) for host in view.hosts):
            lost_count += count
            delays_ms.append(
                min(
                    (
                        later.time_ms - fault["at_ms"]
                        for later in result.views
                        if later.object_index == index
                        and later.time_ms > fault["at_ms"]
                        and len(later.hosts) >= later.replica_count
                        and not any(host.startswith(targets) for host in later.hosts)
                    ),
                    default=float("inf"),
                )
            )
    delay_ms = max(delays_ms, default=float("inf"))
    return (
        lost_count >= min_replica_count and delay_ms <= REPLACEMENT_LIMIT_MS,
        f"killed replicas: {lost_count}; their groups were full after {delay_ms:.0f} ms",
    )


def check_rebuild_was_interrupted(result: RunResult) -> Verdict:
    """The later faults must have hit a candidate, and a member of a group that had a vacancy."""
    candidate_count = source_count = 0
    for fault in result.faults[1:]:
        host = fault["targets"][0]
        candidate_count += sum(item.host == host and item.cancelled for item in result.candidates)
        source_count += sum(
            host in view.hosts and len(view.hosts) < view.replica_count
            for view in result.get_views_at(
                max(fault["at_ms"], result.candidates[0].time_ms)
            ).values()
        )
    return (
        candidate_count > 0 and source_count > 0,
        f"killed during the rebuild: {candidate_count} candidates, {source_count} sources",
    )


def list_validator_faults(result: RunResult) -> list[JsonObject]:
    return [
        fault
        for fault in result.faults
        if fault["action"] in ("kill", "pause")
        and any(
            target in result.hosts and result.is_validator(target, fault["at_ms"])
            for target in fault["targets"]
        )
    ]


def check_validator_faults(result: RunResult, min_count: int) -> Verdict:
    count = len(list_validator_faults(result))
    return count >= min_count, f"faults that hit a validator: {count}"


def check_failover(result: RunResult, limit_ms: int = FAILOVER_LIMIT_MS) -> Verdict:
    """With f domains down the log waits for the failover, so a gap between receipts bounds it."""
    receipt_times_ms = sorted(
        request.end_ms for request in result.requests if request.is_certified()
    )
    gaps = list(pairwise(receipt_times_ms))
    longest_ms = defaultdict(list)
    for fault in list_validator_faults(result):
        window = [end - start for start, end in gaps if 0 <= start - fault["at_ms"] + 100 < 1_500]
        longest_ms[fault["action"]].append(round(max(window)))
    return (
        all(
            max(values) <= (PAUSE_FAILOVER_LIMIT_MS if action == "pause" else limit_ms)
            for action, values in longest_ms.items()
        ),
        f"longest gap between receipts at each validator fault, in ms: {dict(longest_ms)}",
    )


def check_smallest_view(result: RunResult, member_count: int) -> Verdict:
    smallest_count = min(len(view.hosts) for view in result.views)
    return smallest_count == member_count, f"members in the smallest view: {smallest_count}"


def check_one_surviving_copy(result: RunResult) -> Verdict:
    """The first fault must leave each object one member, and no learner or candidate."""
    fault = result.faults[0]
    copy_counts = set()
    for index, view in result.get_views_at(fault["at_ms"]).items():
        hosts = set(view.hosts) | {
            item.host
            for item in result.candidates
            if item.object_index == index and item.time_ms <= fault["at_ms"]
        }
        copy_counts.add(sum(not host.startswith(tuple(fault["targets"])) for host in hosts))
    return copy_counts == {1}, f"copies of an object that survived the fault: {sorted(copy_counts)}"


def check_move_back(result: RunResult) -> Verdict:
    initial, final = result.get_views_at(0), result.get_views_at(float("inf"))
    moved = [index for index in initial if set(initial[index].hosts) != set(final[index].hosts)]
    return not moved, f"objects that are not back on their initial hosts: {moved}"


def check_resident_memory(result: RunResult, limit_mib: int) -> Verdict:
    peak_mib = result.report["max_rss_mib"]
    return peak_mib <= limit_mib, f"largest resident memory: {peak_mib} MiB"


def check_shedding(
    result: RunResult, start_ms: int, end_ms: int, min_overload_factor: int = 3
) -> Verdict:
    """The burst must be at least min_overload_factor times what is certified.

    In each of its seconds a receipt must arrive, and a request must be sent that gets one.
    """
    requests = result.list_requests(start_ms, end_ms)
    certified = [request for request in requests if request.is_certified()]
    busy_seconds = {request.end_ms // 1000 for request in result.requests if request.is_certified()}
    busy_seconds &= {request.send_ms // 1000 for request in certified}
    idle_count = len(set(range(start_ms // 1000, end_ms // 1000)) - busy_seconds)
    failed = [request for request in requests if not request.is_certified()]
    shed_count = sum("OVERLOADED" in request.reason.upper() for request in failed)
    latency_ms = median([request.end_ms - request.send_ms for request in certified] or [0])
    return (
        min_overload_factor * len(certified) <= len(requests)
        and idle_count == 0
        and 2 * shed_count >= len(failed),
        f"burst: {len(requests)} sent, {len(certified)} certified with p50 {latency_ms:.0f} ms,"
        f" {shed_count} refused as overloaded, {idle_count} seconds without a receipt",
    )


def check_overload_latency(result: RunResult, start_ms: int, end_ms: int) -> Verdict:
    """In a sustained overload no queue may stand, before a receipt or before a failure."""
    latencies_ms = defaultdict(list)
    for request in result.list_requests(start_ms, end_ms):
        latencies_ms[request.is_certified()].append(request.end_ms - request.send_ms)
    receipt_ms = median(latencies_ms[True] or [float("inf")])
    failure_ms = median(latencies_ms[False] or [0])
    return (
        receipt_ms <= OVERLOAD_RECEIPT_LIMIT_MS and failure_ms <= OVERLOAD_REFUSAL_LIMIT_MS,
        f"median from {start_ms} to {end_ms} ms: {receipt_ms:.0f} ms to a receipt,"
        f" {failure_ms:.0f} ms to a failure",
    )


def measure_growth(result: RunResult, get_value: Callable[[JsonObject], float]) -> list[float]:
    """Fits the value of the samples, for each process that never restarted.

    The first third of the run is left out, because caches and log segments fill in it.
    """
    samples = read_json_lines(result.directory / "memory.jsonl")
    end_second = samples[-1]["second"]
    points_by_process = defaultdict(list)
    for sample in samples:
        if sample["second"] >= end_second / 3:
            points_by_process[sample["host"], sample["pid"]].append(
                (sample["second"], get_value(sample))
            )
    return sorted(
        round(
            linear_regression(*zip(*points, strict=True)).slope * (points[-1][0] - points[0][0]), 1
        )
        for points in points_by_process.values()
        if points[-1][0] - points[0][0] >= end_second / 2
    )


def check_flat_usage(result: RunResult, field: str, state_factor: int, limit_mib: int) -> Verdict:
    """Limits the growth of field, less state_factor times the stored state."""
    growth_mib = measure_growth(
        result, lambda sample: (sample[field] - state_factor * sample["state_bytes"]) / MIB
    )
    return (
        bool(growth_mib) and max(growth_mib) <= limit_mib,
        f"growth of {field} beyond the stored state, in MiB (limit {limit_mib}): {growth_mib}",
    )


def check_flat_descriptors(result: RunResult, limit: int) -> Verdict:
    growth = measure_growth(result, lambda sample: sample["descriptor_count"])
    return bool(growth) and max(growth) <= limit, f"growth of descriptors (limit {limit}): {growth}"
