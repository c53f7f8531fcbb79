"""Converts a load machine's times to the coordinator's clock, so that histories are comparable."""

import gzip
import json
import re
import time
from dataclasses import asdict, dataclass
from pathlib import Path

from barriers import BarrierClient

CLOCK_FILE_NAME = "clock.json"
ROUND_TRIP_COUNT = 30
TIME_FIELD_PATTERN = re.compile(rb'("(?:invoke|complete)_ns":)(\d+)')


@dataclass(frozen=True)
class ClockOffset:
    local_ns: int  # On the history's clock.
    offset_ns: int  # The coordinator's time minus the local time.
    error_ns: int  # Half of the round trip, which bounds the error of `offset_ns`.


def measure_clock_offset(client: BarrierClient, monotonic_offset_ns: int) -> ClockOffset:
    """`monotonic_offset_ns` is the history's clock minus the monotonic one."""
    samples = []
    for _ in range(ROUND_TRIP_COUNT):
        text, sent_ns = client.post_timed_resource("clock")
        error_ns = (time.monotonic_ns() - sent_ns + 1) // 2
        local_ns = monotonic_offset_ns + sent_ns + error_ns
        samples.append(ClockOffset(local_ns, int(text) - local_ns, error_ns))
    return min(samples, key=lambda sample: sample.error_ns)


def interpolate_offset(offsets: list[ClockOffset], time_ns: int) -> int:
    """Uses only the first and the last offset, because the machine is busy between them."""
    first, last = offsets[0], offsets[-1]
    drift = (last.offset_ns - first.offset_ns) / (last.local_ns - first.local_ns)
    return first.offset_ns + round(drift * (time_ns - first.local_ns))


def convert_history(source: Path, target: Path, offsets: list[ClockOffset]) -> None:
    """Compresses a history, and adds the offset that is interpolated for each of its times."""

    def convert_field(match: re.Match[bytes]) -> bytes:
        time_ns = int(match[2])
        return b"%s%d" % (match[1], time_ns + interpolate_offset(offsets, time_ns))

    with source.open("rb") as lines, gzip.open(target, "wb", compresslevel=1) as output:
        output.writelines(TIME_FIELD_PATTERN.sub(convert_field, line) for line in lines)


def write_clock_file(file: Path, offsets: list[ClockOffset]) -> None:
    """Records the largest possible error of the conversion at any measurement."""
    error_ns = max(
        offset.error_ns + abs(offset.offset_ns - interpolate_offset(offsets, offset.local_ns))
        for offset in offsets
    )
    content = {"max_error_ms": error_ns / 1e6, "offsets": [asdict(offset) for offset in offsets]}
    file.write_text(json.dumps(content) + "\n")


def read_clock_error_ms(load_directories: list[Path]) -> float:
    """Returns the largest possible difference between two converted histories' clocks."""
    errors_ms: list[float] = sorted(
        json.loads((directory / CLOCK_FILE_NAME).read_bytes())["max_error_ms"]
        for directory in load_directories
    )
    return sum(errors_ms[-2:]) if len(errors_ms) > 1 else 0
