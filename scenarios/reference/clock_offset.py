"""Converts a load machine's times to the coordinator's clock, so that histories are comparable."""

import gzip
import re
import time
from dataclasses import dataclass
from pathlib import Path

from barriers import BarrierClient

SAMPLE_COUNT = 30
TIME_FIELD_PATTERN = re.compile(rb'("(?:invoke|complete)_ns":)(\d+)')


@dataclass(frozen=True)
class ClockOffset:
    local_ns: int
    offset_ns: int  # The coordinator's time minus the local time.


def measure_clock_offset(client: BarrierClient) -> ClockOffset:
    """Uses the shortest round trip, half of which bounds the error."""
    samples = []
    for _ in range(SAMPLE_COUNT):
        text, sent_ns = client.post_timed_resource("clock")
        round_trip_ns = time.time_ns() - sent_ns
        samples.append((round_trip_ns, sent_ns + round_trip_ns // 2, int(text)))
    _, local_ns, coordinator_ns = min(samples)
    return ClockOffset(local_ns, coordinator_ns - local_ns)


def convert_history(source: Path, target: Path, first: ClockOffset, last: ClockOffset) -> None:
    """Compresses a history, and adds the offset that is interpolated for each of its times."""
    drift = (last.offset_ns - first.offset_ns) / (last.local_ns - first.local_ns)

    def convert_field(match: re.Match[bytes]) -> bytes:
        time_ns = int(match[2])
        offset_ns = first.offset_ns + round(drift * (time_ns - first.local_ns))
        return b"%s%d" % (match[1], time_ns + offset_ns)

    with source.open("rb") as lines, gzip.open(target, "wb", compresslevel=1) as output:
        output.writelines(TIME_FIELD_PATTERN.sub(convert_field, line) for line in lines)
