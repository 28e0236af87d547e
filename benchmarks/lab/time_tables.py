"""The tables of where a run's time went: its phases, single requests, its threads, and its last results."""

import itertools
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence

from ..suite.execution_trace import Execution
from .event_log import Event
from .lab_run import LabRun, Process

Row = Sequence[str]
LONG_FACTOR = 2  # A member is long from this multiple of the mean duration.
BUSY_SHARE = 0.05  # A thread with less has no row.
COMPUTING_PHASE = "Computing: its last result is complete"
COLUMNS = [
    "Computing",
    "Sending, receiving",
    "Disk",
    "Waiting for a processor",
    "Waiting for a thread",
    "Waiting for a message or timer",
]


def print_table(header: Row, rows: Iterable[Row]) -> None:
    print()
    for row in (header, ["---"] * len(header), *rows):
        print("|", " | ".join(row), "|")


def compute_quantile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[min(int(fraction * len(ordered)), len(ordered) - 1)]


def format_quantiles(name: str, values: Sequence[float], fractions: Sequence[float]) -> Row:
    seconds = [compute_quantile(values, fraction) for fraction in fractions] if values else []
    cells = [f"{value:,.1f} s" if value >= 1 else f"{value * 1000:.3g} ms" for value in seconds]
    return [name, f"{len(values):,}", *cells]


def compute_phase_ends(run: LabRun) -> dict[str, list[float]]:
    """Returns for each phase the time from the launch until each host had finished it."""
    ends: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))

    def extend_phase(phase: str, host: str, time: float) -> None:
        if host:
            ends[phase][host] = max(ends[phase][host], time - run.launch_time)

    first_starts = {run.find_process(item): item.start_time for item in reversed(run.executions)}
    host_starts = defaultdict(list)
    for process, time in first_starts.items():
        host_starts[process.host].append(time)
    worker_count = run.worker_counts.total() // len(
        {event["host"] for event in run.find_events("allocation")}
    )
    for host, times in host_starts.items():
        extend_phase("Start: all its workers compute", host, sorted(times)[:worker_count][-1])
    for item in run.first_executions:
        host = run.find_process(item).host
        extend_phase("Dispatch: its last unit has started", host, item.start_time)
        extend_phase(COMPUTING_PHASE, host, item.end_time or 0)
        extend_phase("Saving: its last result is durable", host, run.save_times[item.unit_id])
    for host in host_starts:
        times = [event["time"] for event in run.host_endings[host]]
        if exit_time := next((time for time in times if time > run.launch_time + run.makespan), None):
            extend_phase("Shutdown: its agent has exited", host, exit_time)
    return {phase: list(times.values()) for phase, times in ends.items()}


def print_phases(run: LabRun, phase_ends: dict[str, list[float]]) -> None:
    save_seconds = [time - run.launch_time for time in run.save_times.values()]
    rows = [*phase_ends.items(), ("For comparison, by results: durable", save_seconds)]
    header = ["Phase of a host", "Count", "50%", "90%", "All"]
    print_table(header, (format_quantiles(name, values, (0.5, 0.9, 1)) for name, values in rows))


def list_reissue_delays(run: LabRun, kind: str) -> Iterator[float]:
    """For each execution that an event of `kind` ended, yields the time until its unit started again."""
    for items in run.unit_executions.values():
        for item, successor in itertools.pairwise(items):
            event = None if item.end_time else run.find_ending(item)
            if event and event["kind"] == kind and event["time"] < successor.start_time:
                yield successor.start_time - event["time"]


def list_idle_gaps(run: LabRun) -> Iterator[float]:
    end_times: dict[Process, float | None] = {}
    for item in run.executions:
        if end_time := end_times.get(process := run.find_process(item)):
            yield item.start_time - end_time
        end_times[process] = item.end_time


def print_requests(run: LabRun) -> None:
    delays = defaultdict(list)
    for item in run.first_executions:
        delays[item.site].append(run.save_times[item.unit_id] - (item.end_time or 0))
    requests = {f"A result of {site}, from its end until durable": delays[site] for site in run.worker_counts}
    requests["A worker, from the end of a unit to its next"] = list(list_idle_gaps(run))
    requests["A unit, from its host's silent death to its re-issue"] = list(list_reissue_delays(run, "death"))
    requests["A unit, from its allocation's end to its re-issue"] = list(list_reissue_delays(run, "expiry"))
    rows = [format_quantiles(name, values, (0.5, 0.99, 1)) for name, values in requests.items() if values]
    print_table(["Request", "Count", "Median", "99%", "Worst"], rows)


def classify_blocked_state(state: str, role: str) -> str:
    if state.startswith("D"):
        return "Disk"
    if "nanosleep" in state and role == "worker":
        return "Computing"  # The members sleep.
    return "Waiting for a thread" if "futex" in state else "Waiting for a message or timer"


def split_thread_time(samples: list[Event], kernel_counts: Counter[str], role: str) -> Counter[str]:
    """Splits the seconds between a thread's first and last sample.

    The scheduler's counters give the time on a processor and in its queue. The kernel's stacks split the
    system time, and the sampled states split the rest.
    """
    first, last = samples[0], samples[-1]
    run_seconds, queue_seconds, user_seconds, total_seconds = (
        last[key] - first[key] for key in ("run_seconds", "queue_seconds", "user_seconds", "time")
    )
    system_seconds = max(run_seconds - user_seconds, 0)
    seconds: dict[str, float] = defaultdict(float)
    for category, column in (("network", "Sending, receiving"), ("disk", "Disk")):
        seconds[column] = system_seconds * kernel_counts[category] / max(kernel_counts.total(), 1)
    seconds["Computing"] = run_seconds - sum(seconds.values())
    seconds["Waiting for a processor"] = queue_seconds
    states: Counter[str] = sum((Counter(sample["states"]) for sample in samples[1:]), Counter())
    del states["R"]
    blocked_seconds = max(total_seconds - run_seconds - queue_seconds, 0)
    for state, count in states.items():
        seconds[classify_blocked_state(state, role)] += blocked_seconds * count / states.total()
    return Counter(seconds)


def print_threads(run: LabRun, end_time: float) -> None:
    """The threads with one index are added up over the processes of one role and machine, or of all hosts."""
    hosts = {event["machine"]: event.get("host") for event in run.find_events("launch")}
    kernel_counts: dict[tuple[str, int], Counter[str]] = defaultdict(Counter)
    for event in run.find_events("kernel_profile"):
        for thread_id, counts in event["counts"].items():
            kernel_counts[event["machine"], int(thread_id)].update(counts)
    thread_samples = defaultdict(list)
    for event in run.find_events("process"):
        for index, thread in enumerate(event["threads"] if event["time"] < end_time else []):
            key = (event["role"], event["machine"], event["start_time"], thread["id"])
            thread_samples[key].append(thread | {"time": event["time"], "index": index})
    processes: dict[str, dict[int, Counter[str]]] = defaultdict(lambda: defaultdict(Counter))
    for (role, machine, _, thread_id), samples in sorted(thread_samples.items()):
        seconds = split_thread_time(samples, kernel_counts[machine, thread_id], role)
        processes[f"{role} on {hosts[machine] or 'the hosts'}"][samples[-1]["index"]].update(seconds)
    rows = []
    for name, threads in processes.items():
        busiest = max(threads.values(), key=lambda seconds: seconds[COLUMNS[0]] + seconds[COLUMNS[1]])
        writer = max(threads.values(), key=lambda seconds: seconds["Disk"])
        for label, seconds in [(name, busiest), *[("its disk's thread", writer)] * (writer is not busiest)]:
            if sum(seconds[column] for column in COLUMNS[:3]) > BUSY_SHARE * seconds.total():
                rows.append([label, *(f"{seconds[column] / seconds.total():.1%}" for column in COLUMNS)])
    print_table(["The busiest thread of", *COLUMNS], rows)


def find_lateness_cause(run: LabRun, item: Execution, mean_seconds: float) -> str:
    end_time = item.end_time or 0
    if run.save_times[item.unit_id] - end_time > end_time - item.start_time:
        return "Waited for a link or the log for longer than it ran"
    if item is not run.unit_executions[item.unit_id][0]:
        return "Ran again after a fault or an allocation's end"
    is_long = end_time - item.start_time > LONG_FACTOR * mean_seconds
    return "A long member that started late" if is_long else "An ordinary member that started last"


def print_last_results(run: LabRun, start_time: float, mean_seconds: float) -> None:
    groups = defaultdict(list)
    for item in run.first_executions:
        if run.save_times[item.unit_id] > start_time:
            groups[find_lateness_cause(run, item, mean_seconds), item.site].append(item)
    rows = []
    for (cause, site), items in sorted(groups.items()):
        values = [
            statistics.median(item.start_time - run.launch_time for item in items),
            statistics.median((item.end_time or 0) - item.start_time for item in items),
            statistics.median(run.save_times[item.unit_id] - (item.end_time or 0) for item in items),
            max(run.save_times[item.unit_id] for item in items) - run.launch_time,
        ]
        rows.append([cause, site, f"{len(items):,}", *(f"{value:,.1f} s" for value in values)])
    header = [f"Durable after {start_time - run.launch_time:,.1f} s", "Site", "Count"]
    print_table([*header, "Median start", "Median duration", "Median wait", "Last"], rows)


def print_time_tables(run: LabRun, mean_seconds: float) -> None:
    phase_ends = compute_phase_ends(run)
    print_phases(run, phase_ends)
    print_requests(run)
    end_time = run.launch_time + compute_quantile(phase_ends[COMPUTING_PHASE], 0.9)
    print_threads(run, end_time)
    print_last_results(run, end_time, mean_seconds)
