"""Prints how busy the workers were, and how long results waited, from the traces of one or many machines."""

import argparse
import statistics
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from .execution_trace import Execution, read_executions, read_save_times
from .record import Figure


@dataclass(frozen=True)
class Period:
    """The units that end in it are affected by one fault, or by none."""

    name: str
    start_time: float
    end_time: float


def compute_busy_share(executions: list[Execution], start_time: float, end_time: float) -> float:
    """A worker counts from its first execution, and until the start of one that it did not finish."""
    lifetimes: dict[tuple[str, int], list[float]] = {}
    busy_seconds = 0.0
    for execution in executions:
        lifetime = lifetimes.setdefault(
            (execution.file_name, execution.pid), [execution.start_time, end_time]
        )
        if execution.end_time is None:
            lifetime[1] = min(execution.start_time, end_time)
        else:
            busy_seconds += max(0, min(execution.end_time, end_time) - max(execution.start_time, start_time))
    live_seconds = sum(max(0, end - max(start, start_time)) for start, end in lifetimes.values())
    return busy_seconds / live_seconds if live_seconds > 0 else float("nan")


def report_delays(name: str, delays: list[float]) -> Iterator[Figure]:
    if len(delays) < 2:
        return
    yield Figure(f"end to durable, {name}: median", statistics.median(delays), "s")
    yield Figure("  99th percentile", statistics.quantiles(delays, n=100, method="inclusive")[98], "s")
    yield Figure("  worst", max(delays), "s")


def report_trace(
    directory: Path, periods: list[Period], launch_time: float | None = None
) -> Iterator[Figure]:
    executions = read_executions(directory)
    first_starts = {execution.unit_id: execution.start_time for execution in reversed(executions)}
    start_time, last_start_time = executions[0].start_time, max(first_starts.values())
    busy_share = compute_busy_share(executions, start_time, last_start_time)
    yield Figure("live workers busy until the last unit starts", 100 * busy_share, "%", minimum=97)

    worker_starts = {(item.file_name, item.pid): item.start_time for item in reversed(executions)}
    first_fault_time = min((period.start_time for period in periods[1:]), default=last_start_time)
    initial_starts = [time for time in worker_starts.values() if time < first_fault_time]
    yield Figure("workers computing before the first fault", len(initial_starts))
    yield Figure("launch until all of those compute", max(initial_starts) - (launch_time or start_time), "s")

    # An execution that is stopped after the last unit has started is a copy that lost.
    killed_count = sum(item.end_time is None and item.start_time <= last_start_time for item in executions)
    repeated_count = sum(item.start_time <= last_start_time for item in executions) - len(first_starts)
    yield Figure("killed executions", killed_count)
    share = 100 * (repeated_count - killed_count) / len(first_starts)
    yield Figure("other repeated executions until the last unit starts", share, "%", maximum=0.5)
    yield Figure("executions that start later", sum(item.start_time > last_start_time for item in executions))

    save_times = read_save_times(directory)
    first_ends: dict[int, float] = {}
    for execution in executions:
        if execution.end_time is not None and execution.unit_id in save_times:
            first_ends.setdefault(execution.unit_id, execution.end_time)
    for period in periods:
        units = [unit for unit, time in first_ends.items() if period.start_time <= time < period.end_time]
        yield from report_delays(period.name, [save_times[unit] - first_ends[unit] for unit in units])


def print_timeline(directory: Path, step_seconds: float) -> None:
    """Prints for each step and site the busy share, and the number of results that became durable."""
    executions = read_executions(directory)
    start_time = executions[0].start_time
    sites: dict[str, list[Execution]] = {site: [] for site in sorted({item.site for item in executions})}
    for execution in executions:
        sites[execution.site].append(execution)
    unit_sites = {
        execution.unit_id: execution.site for execution in reversed(executions) if execution.end_time
    }
    saved_counts = Counter(
        (int((time - start_time) // step_seconds), unit_sites.get(unit_id))
        for unit_id, time in read_save_times(directory).items()
    )
    print(f"seconds after {start_time:.1f}", *(f"{site:>14}" for site in sites))
    for step in range(int((executions[-1].start_time - start_time) // step_seconds) + 1):
        time = start_time + step * step_seconds
        cells = [
            f"{compute_busy_share(items, time, time + step_seconds):7.1%}{saved_counts[step, site]:7}"
            for site, items in sites.items()
        ]
        print(f"{step * step_seconds:26g}", *cells)


def parse_period(text: str) -> Period:
    name, start_time, duration = text.split(",")
    return Period(name, float(start_time), float(start_time) + float(duration))


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks.suite.trace_figures", description=__doc__)
    parser.add_argument("directory", type=Path, help="one trace file for each machine or process")
    parser.add_argument("--launch-time", type=float, help="Unix time; default: the first execution's start")
    parser.add_argument(
        "--period",
        type=parse_period,
        action="append",
        default=[],
        metavar="NAME,UNIX_TIME,SECONDS",
        help="the first is one without a fault",
    )
    parser.add_argument(
        "--timeline", type=float, metavar="SECONDS", help="also prints each site, in such steps"
    )
    arguments = parser.parse_args()
    for figure in report_trace(arguments.directory, arguments.period, arguments.launch_time):
        print(figure.format_line())
    if arguments.timeline:
        print_timeline(arguments.directory, arguments.timeline)


if __name__ == "__main__":
    main()
