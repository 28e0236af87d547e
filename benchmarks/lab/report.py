"""Prints a run's share of its limit, and where the rest of the workers' time went."""

import argparse
import json
import subprocess
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

from ..suite.job import Links
from ..suite.record import Figure
from ..suite.roofline import GOODPUT_FRACTION, WorkloadProperties
from .lab_run import LabRun, Process, read_run
from .time_tables import print_time_tables


def compute_link_seconds(run: LabRun, properties: WorkloadProperties, cut_seconds: float) -> Iterator[Figure]:
    """The time of the master's site and of full links, at the compression that the run achieved.

    The last figure is that time.
    """
    master_site = run.status["sites"][0]["name"]
    # A site's ratio covers the run so far, so its latest counts.
    ratios = {
        site["name"]: link["compression_ratio"]
        for event in run.find_events("status")
        for site in event["status"]["sites"][1:]
        for link in site["links"]
        if link["peer"] == master_site and link["compression_ratio"]
    }
    counts = {site["name"]: site["saved_count"] for site in run.status["sites"][1:]}
    ratio = sum(counts.values()) / sum(count / ratios[name] for name, count in counts.items())
    yield Figure("compression ratio on the links", ratio, "x")
    link_rate = Links().bytes_per_second * GOODPUT_FRACTION * ratio / properties.result_size
    unit_count = run.status["unit_count"]
    local_rate = run.worker_counts[master_site] * unit_count / properties.total_seconds
    total_rate = local_rate + link_rate * (len(run.worker_counts) - 1)
    yield Figure("link time", (unit_count + link_rate * cut_seconds) / total_rate, "s")


def report_limit(run: LabRun, properties: WorkloadProperties, cut_seconds: float) -> Iterator[Figure]:
    yield Figure("saved results", run.status["saved_count"], minimum=run.status["unit_count"])
    yield Figure("launch to the last saved result", run.makespan, "s")
    limits = [
        Figure("work / capacity", properties.total_seconds / run.worker_counts.total(), "s"),
        Figure("longest member", properties.longest_seconds, "s"),
        *compute_link_seconds(run, properties, cut_seconds),
    ]
    yield from limits
    limit_seconds = max(figure.value for figure in limits if figure.unit == "s")
    yield Figure("share of the limit", 100 * limit_seconds / run.makespan, "%", minimum=95)


def find_death_times(run: LabRun) -> dict[int, float]:
    """Returns the time of the host's death for each execution that it ended, by index."""
    return {
        index: event["time"]
        for index, item in enumerate(run.executions)
        if item.end_time is None and (event := run.find_ending(item)) and item.pid in event.get("pids", [])
    }


def report_executions(run: LabRun, properties: WorkloadProperties) -> Iterator[Figure]:
    """The shares are of the workers' time from the launch to the last saved result, and add up to 100%."""
    end_time = run.launch_time + run.makespan
    death_times = find_death_times(run)
    unit_indexes = defaultdict(list)
    for index, item in enumerate(run.executions):
        unit_indexes[item.unit_id].append(index)
    seconds: dict[str, float] = defaultdict(float)
    counts: Counter[str] = Counter()
    reissue_delays = []
    stop_times = {}
    for indexes in unit_indexes.values():
        items = [run.executions[index] for index in indexes]
        first = min(items, key=lambda item: item.end_time or end_time)
        for index, item in zip(indexes, items, strict=True):
            next_start = min(
                (other.start_time for other in items if other.start_time > item.start_time), default=end_time
            )
            # The trace does not say when a process was ended, so that time is an upper bound.
            stop_time = item.end_time or death_times.get(index) or min(next_start, first.end_time or end_time)
            stop_times[index] = stop_time = max(stop_time, item.start_time)
            cause = (
                "first complete executions"
                if item is first
                else "duplicate executions"
                if item.end_time
                else "executions lost with their host"
                if index in death_times
                else "executions ended by a time limit, or as losing copies"
            )
            seconds[cause] += stop_time - item.start_time
            counts[cause] += 1
            if index in death_times and next_start < end_time:
                reissue_delays.append(next_start - death_times[index])
    yield Figure("executions per unit", len(run.executions) / len(unit_indexes))
    yield from (Figure(cause, count) for cause, count in counts.items())
    yield Figure("worst re-issue delay", max(reissue_delays, default=0), "s", maximum=30)

    last_start_time = max(run.executions[indexes[0]].start_time for indexes in unit_indexes.values())
    total_seconds = run.worker_counts.total() * run.makespan
    tail_seconds = run.worker_counts.total() * (end_time - last_start_time)
    previous_stop_times: dict[Process, float] = {}
    first_start_times = []
    for index, item in enumerate(run.executions):
        tail_seconds -= max(0, stop_times[index] - max(item.start_time, last_start_time))
        if (previous := previous_stop_times.get(process := run.find_process(item))) is None:
            first_start_times.append(item.start_time)
        else:
            seconds["idle between two units"] += max(0, min(item.start_time, last_start_time) - previous)
        previous_stop_times[process] = stop_times[index]
    shares = dict(seconds)
    shares["first complete executions"] -= properties.total_seconds
    shares = {"the members' nominal time": properties.total_seconds} | shares
    shares["start"] = sum(time - run.launch_time for time in first_start_times[: run.worker_counts.total()])
    shares["idle after the last unit has started"] = tail_seconds
    shares["dead hosts, and the change of allocations"] = total_seconds - sum(shares.values())
    yield from (Figure(f"time: {cause}", 100 * value / total_seconds, "%") for cause, value in shares.items())


def report_faults(run: LabRun) -> Iterator[Figure]:
    yield Figure(
        "allocations",
        len(
            [item for item in run.find_events("allocation") if item["time"] < run.launch_time + run.makespan]
        ),
    )
    yield Figure("allocations that the limit ended", len(run.find_events("expiry")))
    yield Figure("host deaths", len(run.find_events("death")))
    for key in ("worker_death_count", "reissue_count", "duplicate_count"):
        yield Figure(f"status: {key}", run.status[key])
    for role in ("master", "gateway"):
        samples = [event["peak_megabytes"] for event in run.find_events("process") if event["role"] == role]
        yield Figure(f"peak memory of a {role}", max(samples), "MB")


def print_timeline(run: LabRun, step_seconds: float) -> None:
    """Prints for each step and site the workers' share of time in complete executions, and the backlog."""
    busy_seconds: dict[tuple[int, str], float] = defaultdict(float)
    for item in run.executions:
        start, end = item.start_time - run.launch_time, (item.end_time or 0) - run.launch_time
        for step in range(int(start // step_seconds), int(end // step_seconds) + 1):
            busy_seconds[step, item.site] += min(end, (step + 1) * step_seconds) - max(
                start, step * step_seconds
            )
    statuses = sorted(
        (event["status"] for event in run.find_events("status")), key=lambda item: item["updated_at"]
    )
    step_statuses = {
        int((status["updated_at"] - run.launch_time) // step_seconds): status for status in statuses
    }
    print("seconds    saved", *(f"{site:>18}" for site in run.worker_counts))
    for step in range(int(run.makespan // step_seconds) + 1):
        status = step_statuses.get(step, {})
        backlogs = {site["name"]: site["backlog_bytes"] or 0 for site in status.get("sites", [])}
        cells = [
            f"{busy_seconds[step, site] / step_seconds / count:10.1%}{backlogs.get(site, 0) / 1e6:5.0f} MB"
            for site, count in run.worker_counts.items()
        ]
        print(f"{step * step_seconds:7g}{status.get('saved_count', ''):9}", *cells)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks.lab.report", description=__doc__)
    add = parser.add_argument
    add("directory", type=Path, help="has events/MACHINE, traces/MACHINE and positions")
    add("specification", help="of the workload")
    add("--describe-workload", default="build/bin/describe_workload")
    add("--cut-seconds", type=float, default=0, help="for which one remote site was cut off")
    add("--timeline", type=float, metavar="SECONDS", help="also prints each site, in such steps")
    arguments = parser.parse_args()
    description = subprocess.check_output([arguments.describe_workload, arguments.specification])
    properties = WorkloadProperties(**json.loads(description))
    run = read_run(arguments.directory)
    for figures in (
        report_limit(run, properties, arguments.cut_seconds),
        report_executions(run, properties),
        report_faults(run),
    ):
        for figure in figures:
            print(figure.format_line())
    print_time_tables(run, properties.total_seconds / run.status["unit_count"])
    if arguments.timeline:
        print_timeline(run, arguments.timeline)


if __name__ == "__main__":
    main()
