"""Prints a basin run's time beside its limit, each stage's tail, and where the cores' time went."""

import dataclasses
import json
import lzma
from collections import Counter, defaultdict
from collections.abc import Sequence
from pathlib import Path

import numpy

from ...lab.event_log import Event
from ...lab.hosts import REBOOT_SECONDS
from ..sites import SITES
from .definition import STAGES, Basin
from .list_schedule import ListSchedule

STEP_SECONDS, TIMELINE_ROW_COUNT = 0.1, 30
SITE_NAMES = [site.name for site in SITES]
EXECUTION_TYPE = numpy.dtype([("stage", int), ("row", int), ("site", int), ("start", float), ("end", float)])


@dataclasses.dataclass
class Run:
    """Times are seconds from the launch. An interrupted execution ends at infinity."""

    basin: Basin
    events: list[Event]
    executions: numpy.ndarray  # Sorted by their end.
    is_first: numpy.ndarray  # Whether each is the first complete execution of its member.
    core_counts: numpy.ndarray
    nominal_seconds: numpy.ndarray
    seconds: float

    def find_events(self, kind: str) -> list[Event]:
        return [event for event in self.events if event["kind"] == kind]


def read_lines(path: Path) -> list[str]:
    return lzma.decompress(path.read_bytes()).decode().split("\n")[:-1]


def read_executions(directory: Path, launch_time: float) -> numpy.ndarray:
    executions = []
    for path in directory.glob("*.trace.xz"):
        running: dict[tuple[str, ...], list[float]] = {}
        for event, unix_time, *key in map(str.split, read_lines(path)):
            if event == "end":
                running.pop(tuple(key))[-1] = float(unix_time) - launch_time
                continue
            member = [STAGES.index(key[0]), int(key[1]), SITE_NAMES.index(key[2])]
            executions.append([*member, float(unix_time) - launch_time, numpy.inf])
            running[tuple(key)] = executions[-1]
    return numpy.sort(numpy.array([tuple(item) for item in executions], EXECUTION_TYPE), order="end")


def read_run(basin: Basin, directory: Path) -> Run:
    events = [
        json.loads(line) | {"machine": path.name.removesuffix(".events.xz")}
        for path in directory.glob("*.events.xz")
        for line in read_lines(path)
    ]
    launch_time = next(event["launch_time"] for event in events if event["kind"] == "boot")
    for event in events:
        event["time"] -= launch_time
    events.sort(key=lambda event: event["time"])
    executions = read_executions(directory, launch_time)
    is_first, core_counts = numpy.zeros(len(executions), bool), numpy.zeros(len(executions), int)
    is_first[numpy.unique(executions["row"] * len(STAGES) + executions["stage"], return_index=True)[1]] = True
    seconds = numpy.array([site.slowdown for site in SITES])[executions["site"]]
    for index, stage in enumerate(STAGES):
        in_stage = executions["stage"] == index
        core_counts[in_stage] = basin.get_core_counts(stage)[executions["row"][in_stage]]
        seconds[in_stage] *= basin.seconds[stage][executions["row"][in_stage]]
    end_time = max(event["time"] for event in events if event["machine"] == basin.plan.machines[0].name)
    is_first &= numpy.isfinite(executions["end"])
    return Run(basin, events, executions, is_first, core_counts, seconds, end_time)


def count_available_cores(basin: Basin, times: numpy.ndarray) -> numpy.ndarray:
    """By site and time. An allocation's end costs nothing, since the next one is granted at once."""
    counts = numpy.zeros((len(SITES), len(times)))
    for machine in basin.plan.machines:
        dead_count = sum((times >= time) & (times < time + REBOOT_SECONDS) for time in machine.death_seconds)
        start, end = basin.plan.outages.get(machine.site, (0, 0))
        host_counts = numpy.maximum(machine.host_count - dead_count, 0) * ((times < start) | (times >= end))
        counts[SITE_NAMES.index(machine.site)] += basin.plan.worker_count * host_counts
    return counts


def compute_limit(basin: Basin) -> float:
    """No schedule ends before the available cores have had the members' time, so no list schedule does."""
    times = numpy.arange(0, 3 * basin.plan.work_seconds + REBOOT_SECONDS, STEP_SECONDS)
    speeds = numpy.array([1 / site.slowdown for site in SITES]) @ count_available_cores(basin, times)
    work = sum(map(basin.sum_core_seconds, STAGES))
    return float(times[numpy.searchsorted(speeds.cumsum() * STEP_SECONDS, work)])


def count_busy_cores(run: Run, is_included: numpy.ndarray, ends: numpy.ndarray) -> numpy.ndarray:
    """By site and step."""
    changes = numpy.zeros((len(SITES), int(run.seconds / STEP_SECONDS) + 2))
    for times, sign in ((run.executions["start"], 1), (ends, -1)):
        steps = (times[is_included].clip(0, run.seconds) / STEP_SECONDS).round().astype(int)
        numpy.add.at(
            changes, (run.executions["site"][is_included], steps), sign * run.core_counts[is_included]
        )
    return changes.cumsum(axis=1)


def sample_cores(run: Run, key: str, defaults: numpy.ndarray) -> numpy.ndarray:
    """By site and step, from the master's status. `defaults` apply while an outage makes that stale."""
    counts, statuses = defaults.copy(), run.find_events("status")
    times = numpy.arange(defaults.shape[1]) * STEP_SECONDS
    for index, name in enumerate(SITE_NAMES if statuses else []):
        samples = [(event["status"]["sites"][index].get("resources") or {}).get(key, 0) for event in statuses]
        is_current = numpy.ones(len(times), bool)
        for start, end in (run.basin.plan.outages.get(site, (0, 0)) for site in (SITE_NAMES[0], name)):
            is_current &= (times < start) | (times >= end)
        counts[index, is_current] = numpy.interp(
            times[is_current], [event["time"] for event in statuses], samples, 0
        )
    return counts


def print_table(title: str, rows: list[list[object]]) -> None:
    lines: list[Sequence[object]] = [title.split("; "), ["---"] * len(title.split("; ")), *rows]
    print("".join("| " + " | ".join(map(str, line)) + " |\n" for line in lines))


def print_stages(run: Run) -> None:
    rows: list[list[object]] = []
    for index, stage in enumerate(STAGES):
        in_stage, count = run.executions["stage"] == index, len(run.basin.list_rows(stage))
        ends = run.executions["end"][in_stage & run.is_first]
        ranks = [count // 2, count * 9 // 10, count - 1]
        times = [f"{ends[rank]:.1f} s" if rank < len(ends) else "never" for rank in ranks]
        rows.append([stage, count, len(ends), in_stage.sum(), *times])
    print_table("Stage; Members; Finished; Executions; 50%; 90%; Last", rows)


def print_core_time(run: Run) -> None:
    starts, ends = run.executions["start"], run.executions["end"]
    is_complete, nominal_ends = numpy.isfinite(ends), starts + run.nominal_seconds
    first = count_busy_cores(run, run.is_first, nominal_ends)
    available = count_available_cores(run.basin, numpy.arange(first.shape[1]) * STEP_SECONDS)
    total = numpy.array([[run.basin.plan.count_cores(site)] for site in SITE_NAMES]) + 0 * available
    parts = {
        "Computing: first executions": first,
        "Their time beyond the sleep": count_busy_cores(run, run.is_first, ends) - first,
        "Repeated executions": count_busy_cores(run, is_complete & ~run.is_first, ends),
        # The trace does not have their ends.
        "Interrupted executions, at half their length": count_busy_cores(run, ~is_complete, nominal_ends) / 2,
        "Hosts that are down": total - available,
    }
    running = sum(parts.values()) - parts["Hosts that are down"]
    parts["Assigned, but not running: staging and storing"] = (
        sample_cores(run, "used_core_count", running) - running
    )
    parts["Between allocations"] = available - sample_cores(run, "core_count", available)
    parts["Idle"] = total - sum(parts.values())
    work = first.sum(axis=0).cumsum()
    step = numpy.searchsorted(work, 0.9 * work[-1])
    rows: list[list[object]] = []
    for name, cores in parts.items():
        shares = [*(cores[:, :step].sum(axis=1) / total[:, :step].sum(axis=1))]
        shares += [
            cores[:, steps].sum() / total[:, steps].sum() for steps in (slice(step), slice(step, None))
        ]
        rows.append([name, *(f"{share:.1%}" for share in shares)])
    print_table(
        f"Cores' time; {'; '.join(SITE_NAMES)}; To 90% of the work, at {step * STEP_SECONDS:.0f} s; After",
        rows,
    )

    statuses = run.find_events("status")
    rows = []
    for steps in numpy.array_split(numpy.arange(first.shape[1]), TIMELINE_ROW_COUNT):
        status = (
            [event["status"] for event in statuses if event["time"] < steps[-1] * STEP_SECONDS] or [{}]
        )[-1]
        sites = {site["name"]: site for site in status.get("sites", [])}
        cells = [
            f"{first[index, steps].sum() / total[index, steps].sum():.0%}, "
            f"{sites.get(name, {}).get('queued_count')}, "
            f"{sites.get(name, {}).get('store_bytes', 0) / 1e9:.1f} GB"
            for index, name in enumerate(SITE_NAMES)
        ]
        causes = [f"{stage['name']}: {stage['waits_for']}" for stage in status.get("stages", [])]
        causes = [cause for cause in causes if "room" in cause or "data" in cause]
        rows.append(
            [f"{steps[-1] * STEP_SECONDS:.0f} s", status.get("saved_count"), *cells, ". ".join(causes)]
        )
    print_table(f"Until; Results; {'; '.join(SITE_NAMES)}: computing, queued, stored; Waits for", rows)


def print_last_members(run: Run) -> None:
    rows: list[list[object]] = []
    for row in dict.fromkeys(run.executions["row"][run.is_first][:-6:-1]):
        chain = run.executions[(run.executions["row"] == row) & (run.executions["stage"] > 0)]
        steps = [
            f"{STAGES[stage]} at {SITE_NAMES[site]} {start:.0f}-{end:.0f}".replace("-inf", " (ended)")
            for stage, _, site, start, end in numpy.sort(chain, order="start")[-8:]
        ]
        rows.append([row, run.basin.cores[row], ", ".join(steps)])
    print_table("Last rows; Cores in 2D; Executions, in seconds", rows)


def print_services(run: Run) -> None:
    samples, roles = defaultdict(list), {machine.name: machine.role for machine in run.basin.plan.machines}
    for event in run.find_events("process"):
        if event["role"] == roles[event["machine"]]:
            samples[event["machine"], event["role"], event["pid"]].append(event)
    rows: list[list[object]] = []
    for (machine, role, _), events in sorted(samples.items()):
        seconds = events[-1]["time"] - events[0]["time"] + 1e-9
        first_seconds = {thread["id"]: thread["run_seconds"] for thread in events[0]["threads"]}
        loads = [
            thread["run_seconds"] - first_seconds.get(thread["id"], 0) for thread in events[-1]["threads"]
        ]
        threads = ", ".join(f"{load / seconds:.0%}" for load in sorted(loads)[:-5:-1])
        period = f"{events[0]['time']:.0f}-{events[-1]['time']:.0f} s"
        rows.append([f"{role} on {machine}", period, f"{events[-1]['peak_megabytes']:.0f} MB", threads])
    print_table("Process; Sampled; Peak memory; Busiest threads", rows)


def print_machines(run: Run) -> None:
    rows: list[list[object]] = []
    for site, role in dict.fromkeys((machine.site, machine.role) for machine in run.basin.plan.machines):
        seconds: Counter[str] = Counter()
        names = [item.name for item in run.basin.plan.machines if (item.site, item.role) == (site, role)]
        for name in names:
            samples = [
                item["processor_seconds"] for item in run.find_events("machine") if item["machine"] == name
            ]
            seconds += Counter(samples[-1]) - Counter(samples[0]) if samples else Counter()
        shares = [
            f"{seconds[key] / (seconds.total() or 1):.0%}" for key in ("user", "system", "iowait", "idle")
        ]
        rows.append([f"{site}: {role}", len(names), *shares])
    print_table("Machines; Count; User; Kernel; Disk wait; Idle", rows)


def print_report(basin: Basin, directory: Path) -> None:
    run, limit = read_run(basin, directory), compute_limit(basin)
    slowdowns = numpy.array([site.slowdown for site in SITES])[run.executions["site"]]
    work = (run.nominal_seconds * run.core_counts / slowdowns)[run.is_first].sum()
    share = work / sum(map(basin.sum_core_seconds, STAGES))
    print(f"{share:.1%} of the work in {run.seconds:.1f} s; the limit for all of it is {limit:.1f} s.")
    print(f"Share of the limit: {share * limit / run.seconds:.1%}.")
    makespan = ListSchedule(basin).compute_makespan()
    print(f"Share of the list schedule's {makespan:.1f} s: {share * makespan / run.seconds:.1%} (goal: 90%).")
    print(f"The first member started after {run.executions['start'].min():.1f} s.")
    print(
        ", ".join(f"{kind}: {len(run.find_events(kind))}" for kind in ("allocation", "expiry", "death")), "\n"
    )
    for print_part in (print_stages, print_core_time, print_last_members, print_services, print_machines):
        print_part(run)
