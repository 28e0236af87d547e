"""The physical limits of a job."""

import contextlib
import json
import mmap
import os
import random
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

from .job import Job, Options

GOODPUT_FRACTION = 1448 / 1500  # TCP payload per IP packet.


@dataclass(frozen=True)
class WorkloadProperties:
    total_seconds: float
    longest_seconds: float
    result_size: int
    zstd_size: float  # The mean size of one result compressed at level 3.


def describe_workload(job: Job, options: Options) -> WorkloadProperties:
    command = [str(options.get_program("describe_workload")), job.workload.format_specification(options)]
    return WorkloadProperties(**json.loads(subprocess.check_output(command)))


def compute_ideal_makespan(
    job: Job, properties: WorkloadProperties, wire_size: float | None = None, cut_seconds: float = 0
) -> float:
    """Returns a lower bound on the makespan, which allows no time for start-up or for lost work.

    With `wire_size`, the IP bytes per remote result, the links into the master's site also limit it; one of
    them is down for `cut_seconds`.
    """
    unit_count = job.workload.units
    rates = [site.worker_count / site.slowdown * unit_count / properties.total_seconds for site in job.sites]
    makespan = max(
        unit_count / sum(rates), properties.longest_seconds * min(site.slowdown for site in job.sites)
    )
    if wire_size is None or job.links is None:
        return makespan
    link_rate = job.links.bytes_per_second / wire_size
    return max(makespan, (unit_count + link_rate * cut_seconds) / (rates[0] + link_rate * (len(rates) - 1)))


def measure_disk_rate(directory: Path, byte_count: int) -> float:
    """Returns the synced sequential write rate in bytes/s: the better of buffered and direct I/O."""
    block = mmap.mmap(-1, 16 << 20)  # Page-aligned, as O_DIRECT requires.
    block.write(random.randbytes(len(block)))
    block_count = max(1, byte_count // len(block))
    path = directory / "disk-rate.bin"
    rates = []
    for flag in (0, os.O_DIRECT):
        # Not every file system supports O_DIRECT.
        with (
            contextlib.suppress(OSError),
            open(os.open(path, os.O_WRONLY | os.O_CREAT | flag), "wb", 0) as file,
        ):
            start_time = time.monotonic()
            written_size = sum(file.write(block) for _ in range(block_count))
            os.fdatasync(file.fileno())
            rates.append(written_size / (time.monotonic() - start_time))
        path.unlink(missing_ok=True)
    return max(rates)
