"""Divides the cores' time by what the members' own trace shows."""

import collections
from pathlib import Path
from typing import Any

import numpy

from .members import Member
from .sites import CORE_COUNT, SITES, Testbed

STEP_SECONDS, TIMELINE_STEP_COUNT = 0.01, 500


def compute_trace_figures(
    trace_path: Path, members: list[Member], testbed: Testbed, start_time: float, run_seconds: float
) -> dict[str, Any]:
    """Shares are of the core time that faults and queue waits leave. An interrupted execution is idle."""
    members_by_key = {(member.stage, str(member.row)): member for member in members}
    slowdowns = {site.name: site.slowdown for site in SITES}
    times = numpy.arange(0, run_seconds, STEP_SECONDS)
    busy_cores = {site.name: numpy.zeros(len(times)) for site in SITES}
    start_times: dict[tuple[str, ...], float] = {}
    core_seconds: dict[str, float] = collections.defaultdict(float)
    end_counts: collections.Counter[Member] = collections.Counter()
    for line in trace_path.read_text().splitlines():
        event, unix_time, stage, row, site_name, pid = line.split()
        seconds = float(unix_time) - start_time
        if event == "start":
            start_times[stage, row, site_name, pid] = seconds
            continue
        member, start = members_by_key[stage, row], start_times.pop((stage, row, site_name, pid))
        sleep_seconds = member.seconds * slowdowns[site_name]
        core_seconds["repeated" if end_counts[member] else "busy"] += sleep_seconds * member.total_core_count
        core_seconds["overrun"] += (seconds - start - sleep_seconds) * member.total_core_count
        end_counts[member] += 1
        busy_cores[site_name][round(start / STEP_SECONDS) : round(seconds / STEP_SECONDS)] += (
            member.total_core_count
        )
    available = CORE_COUNT * sum(testbed.compute_availability(site, times).sum(axis=0) for site in SITES)
    first_step, last_step = numpy.flatnonzero(numpy.sum(list(busy_cores.values()), axis=0))[[0, -1]]
    core_seconds["before_first_member"] = numpy.asarray(available)[:first_step].sum() * STEP_SECONDS
    core_seconds["after_last_member"] = numpy.asarray(available)[last_step:].sum() * STEP_SECONDS
    total = numpy.sum(available) * STEP_SECONDS
    core_seconds["idle"] = total - sum(core_seconds.values())
    steps = range(0, len(times), TIMELINE_STEP_COUNT)
    return {
        "core_time_shares": {name: round(float(value / total), 3) for name, value in core_seconds.items()},
        "repeated_count": end_counts.total() - len(end_counts),
        "interrupted_count": len(start_times),
        "busy_cores_per_5_s": {
            name: [round(cores[step : step + TIMELINE_STEP_COUNT].mean()) for step in steps]
            for name, cores in busy_cores.items()
        },
    }
