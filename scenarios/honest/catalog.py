"""The cluster, load and conditions of each scenario. Its faults are in <name>.jsonl by default."""

from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial

import conditions as c
from results import RunResult


@dataclass
class Burst:
    rate: int
    start_ms: int
    end_ms: int


@dataclass
class Scenario:
    domains: int
    hosts_per_domain: int
    objects: int
    replicas: int
    rate: int
    seconds: int
    conditions: list[Callable[[RunResult], c.Verdict]]
    options: str = ""
    burst: Burst | None = None
    fault_file: str | None = None
    # If set, the faults are drawn at random, and these domains' processes are never restarted.
    long_lived_domains: tuple[str, ...] = ()


RECOVERED = [c.check_all_decided, c.check_only_targets_in_purgatory, c.check_replacements]
UNHARMED = [c.check_all_decided, c.check_no_purgatory, c.check_no_conviction]
# On one shared processor the optimizing compilers would leave no capacity even for the base load.
# The collector and heap are those of a one-core host, whatever the size of this machine.
ONE_CPU_JVM_OPTIONS = "-XX:TieredStopAtLevel=1 -XX:-UseParallelGC -XX:+UseSerialGC -Xms160m -Xmn64m"
ONE_CPU_OPTIONS = "--read-back 2000 " + " ".join(
    f"--manager-jvm-option={option}" for option in ONE_CPU_JVM_OPTIONS.split()
)
PIN_FIVE_DOMAINS = " ".join(f"--pin-domain d0{index}" for index in range(5))

# 60 objects give a host as many replicas as 300 objects give each of 400 hosts.
PAUSES = Scenario(
    domains=40,
    hosts_per_domain=3,
    objects=60,
    replicas=7,
    rate=200,
    seconds=60,
    conditions=[
        *UNHARMED,
        c.check_no_failed_request,
        partial(c.check_validator_faults, min_count=5),
    ],
)
PINNED_DOMAIN = Scenario(
    domains=40,
    hosts_per_domain=3,
    objects=300,
    replicas=7,
    rate=200,
    seconds=35,
    options="--pin-domain d00",
    conditions=[*RECOVERED, partial(c.check_lost_replicas, min_replica_count=300)],
)
SIX_DOMAINS = replace(PINNED_DOMAIN, options="")
ALL_DISKS_LOST = Scenario(
    domains=4,
    hosts_per_domain=3,
    objects=8,
    replicas=4,
    rate=100,
    seconds=30,
    conditions=[partial(c.check_no_service, start_ms=5_500)],
)


def add_interruption(scenario: Scenario) -> Scenario:
    """With one learner an object needs transfers, which the later faults can interrupt."""
    return replace(
        scenario,
        options=f"{scenario.options} --parameter copy_count={scenario.replicas + 1}",
        conditions=[*scenario.conditions, c.check_rebuild_was_interrupted],
    )


def create_overload(burst_rate: int, min_overload_factor: int) -> Scenario:
    return Scenario(
        domains=7,
        hosts_per_domain=1,
        objects=20,
        replicas=7,
        rate=50,
        seconds=55,
        options=ONE_CPU_OPTIONS,
        burst=Burst(rate=burst_rate, start_ms=15_000, end_ms=40_000),
        fault_file="overload.jsonl",
        conditions=[
            *UNHARMED,
            partial(
                c.check_shedding,
                start_ms=15_000,
                end_ms=40_000,
                min_overload_factor=min_overload_factor,
            ),
            partial(c.check_overload_latency, start_ms=20_000, end_ms=40_000),
            partial(c.check_resident_memory, limit_mib=512),
            partial(c.check_service_from, start_ms=43_000),
        ],
    )


SCENARIOS = {
    "pauses": PAUSES,
    "pauses-300-objects": replace(PAUSES, objects=300, fault_file="pauses.jsonl"),
    "pauses-under-attack": Scenario(
        domains=7,
        hosts_per_domain=1,
        objects=8,
        replicas=6,
        rate=200,
        seconds=45,
        conditions=[
            c.check_all_decided,
            c.check_no_overload_failure,
            c.check_no_correct_host_in_purgatory,
            partial(c.check_service_from, start_ms=19_000),
        ],
    ),
    "pinned-domain": PINNED_DOMAIN,
    "pinned-domain-interrupted": add_interruption(PINNED_DOMAIN),
    "six-domains": SIX_DOMAINS,
    "six-domains-interrupted": add_interruption(SIX_DOMAINS),
    "thirteen-domains": Scenario(
        domains=40,
        hosts_per_domain=3,
        objects=100,
        replicas=7,
        rate=200,
        seconds=50,
        conditions=[
            *RECOVERED,
            partial(c.check_validator_faults, min_count=1),
            partial(c.check_failover, limit_ms=1_000),
            partial(c.check_service_from, start_ms=25_000),
        ],
    ),
    "partition": Scenario(
        domains=40,
        hosts_per_domain=3,
        objects=100,
        replicas=7,
        rate=100,
        seconds=80,
        conditions=[
            *UNHARMED,
            partial(c.check_no_service, start_ms=8_200, end_ms=68_000),
            partial(c.check_resumption, heal_ms=68_000),
            partial(c.check_service_from, start_ms=68_000),
        ],
    ),
    # No group has a member in d00 or d01, so a gap between receipts is a gap in the log.
    "failover": Scenario(
        domains=4,
        hosts_per_domain=3,
        objects=8,
        replicas=2,
        rate=300,
        seconds=86,
        options="--pin-domain d02 --pin-domain d03",
        conditions=[
            c.check_all_decided,
            c.check_only_targets_in_purgatory,
            partial(c.check_validator_faults, min_count=8),
            c.check_failover,
        ],
    ),
    "host-disks": Scenario(
        domains=7,
        hosts_per_domain=3,
        objects=12,
        replicas=5,
        rate=100,
        seconds=70,
        conditions=[*RECOVERED, c.check_no_failed_request],
    ),
    "domain-disks": Scenario(
        domains=7,
        hosts_per_domain=3,
        objects=12,
        replicas=5,
        rate=100,
        seconds=78,
        conditions=[*RECOVERED, c.check_no_failed_request],
    ),
    "all-disks": Scenario(
        domains=4,
        hosts_per_domain=3,
        objects=8,
        replicas=4,
        rate=100,
        seconds=72,
        conditions=[
            *UNHARMED,
            partial(c.check_service_from, start_ms=17_000, end_ms=24_000),
            partial(c.check_no_service, start_ms=27_000, end_ms=35_000),
            partial(c.check_service_from, start_ms=38_000, end_ms=44_000),
            partial(c.check_service_from, start_ms=62_000),
        ],
    ),
    "all-disks-empty": ALL_DISKS_LOST,
    "all-disks-damaged": ALL_DISKS_LOST,
    "one-survivor": Scenario(
        domains=13,
        hosts_per_domain=1,
        objects=8,
        replicas=5,
        rate=100,
        seconds=25,
        options=PIN_FIVE_DOMAINS + " --parameter copy_count=5",
        conditions=[
            *RECOVERED,
            c.check_one_surviving_copy,
            partial(c.check_lost_replicas, min_replica_count=32),
            partial(c.check_service_from, start_ms=18_000),
        ],
    ),
    "move-back": Scenario(
        domains=7,
        hosts_per_domain=1,
        objects=12,
        replicas=5,
        rate=100,
        seconds=50,
        options="--pin-domain d00",
        conditions=[*RECOVERED, c.check_move_back, c.check_no_failed_request],
    ),
    "no-quorum": Scenario(
        domains=7,
        hosts_per_domain=1,
        objects=4,
        replicas=2,
        rate=100,
        seconds=55,
        options="--pin-domain d00 --pin-domain d01 --parameter copy_count=2",
        conditions=[
            c.check_all_decided,
            partial(c.check_smallest_view, member_count=0),
            partial(c.check_refusals, start_ms=22_000, end_ms=36_000),
            partial(c.check_service_from, start_ms=42_000),
            c.check_move_back,
        ],
    ),
    "early-release": Scenario(
        domains=7,
        hosts_per_domain=1,
        objects=4,
        replicas=7,
        rate=100,
        seconds=55,
        conditions=[
            c.check_all_decided,
            partial(c.check_smallest_view, member_count=4),
            partial(c.check_service_from, start_ms=22_000),
            c.check_move_back,
        ],
    ),
    "long-pause": Scenario(
        domains=4,
        hosts_per_domain=3,
        objects=8,
        replicas=4,
        rate=300,
        seconds=75,
        conditions=[
            *RECOVERED,
            c.check_no_failed_request,
            partial(c.check_resident_memory, limit_mib=512),
        ],
    ),
    "overload": create_overload(burst_rate=8_000, min_overload_factor=3),
    # Fewer immediate refusals make the conditions on shares and medians of failures stricter.
    "overload-half-burst": create_overload(burst_rate=4_000, min_overload_factor=2),
    "overload-four-managers": Scenario(
        domains=4,
        hosts_per_domain=1,
        objects=8,
        replicas=4,
        rate=50,
        seconds=36,
        options=ONE_CPU_OPTIONS + " --parameter round_interval_ms=50",
        burst=Burst(rate=10_000, start_ms=8_000, end_ms=28_000),
        conditions=[
            *UNHARMED,
            partial(c.check_shedding, start_ms=8_000, end_ms=28_000),
            partial(c.check_overload_latency, start_ms=13_000, end_ms=28_000),
            partial(c.check_resident_memory, limit_mib=512),
            partial(c.check_service_from, start_ms=31_000),
        ],
    ),
    "starvation": Scenario(
        domains=10,
        hosts_per_domain=1,
        objects=300,
        replicas=7,
        rate=500,
        seconds=58,
        options=ONE_CPU_OPTIONS,
        conditions=[*UNHARMED, partial(c.check_service_from, start_ms=51_000)],
    ),
    "soak": Scenario(
        domains=7,
        hosts_per_domain=3,
        objects=12,
        replicas=5,
        rate=60,
        seconds=1_800,
        options="--memory-interval 60 --parameter round_interval_ms=100",
        long_lived_domains=("d05", "d06"),
        conditions=[
            c.check_all_decided,
            c.check_replacements,
            partial(c.check_flat_usage, field="live_heap_bytes", state_factor=2, limit_mib=8),
            partial(c.check_flat_usage, field="rss_bytes", state_factor=2, limit_mib=64),
            partial(c.check_flat_usage, field="disk_bytes", state_factor=2, limit_mib=64),
            partial(c.check_flat_descriptors, limit=32),
        ],
    ),
}
# At ten times the rate the stores fill enough segments for their compaction to run many times.
# A larger young generation would not be touched completely between two samples' collections.
# The disks follow the sizing rule of docs/deployment.md, for states of 30 MiB.
SCENARIOS["soak-compaction"] = replace(
    SCENARIOS["soak"],
    hosts_per_domain=1,
    rate=600,
    options=SCENARIOS["soak"].options + " --manager-jvm-option=-Xmn512m --disk-mib 344",
)
