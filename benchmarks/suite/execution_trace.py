"""Reads the trace that examples/flood_ensemble/execution.h writes."""

import sys
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path


@dataclass(slots=True)
class Execution:
    unit_id: int
    pid: int
    site: str
    start_time: float
    end_time: float | None = None  # None if its process died.
    file_name: str = ""  # With pid, it identifies the process among several machines.


def read_lines(directory: Path) -> Iterator[tuple[str, list[str]]]:
    """Yields the name of each file with the words of each of its lines, except one that a crash cut short."""
    for path in directory.iterdir():
        for line in path.read_text().split("\n")[:-1]:
            yield path.name, line.split()


def read_executions(directory: Path) -> list[Execution]:
    """Returns the executions in order of their start. The processes of one machine may share a file."""
    executions = []
    running_executions = {}
    for file_name, (event, time, unit_id, pid, site) in read_lines(directory):
        if event == "start":
            execution = Execution(int(unit_id), int(pid), sys.intern(site), float(time), file_name=file_name)
            running_executions[file_name, pid, unit_id] = execution
            executions.append(execution)
        elif event == "end":
            running_executions.pop((file_name, pid, unit_id)).end_time = float(time)
    executions.sort(key=lambda execution: execution.start_time)
    return executions


def read_save_times(directory: Path) -> dict[int, float]:
    """Returns the time at which a master first reported each unit as durable."""
    save_times: dict[int, float] = {}
    for _, (event, time, unit_id, _, _) in read_lines(directory):
        if event == "saved":
            save_times[int(unit_id)] = min(float(time), save_times.get(int(unit_id), float("inf")))
    return save_times


def compute_reissue_delays(executions: list[Execution], faults: list[tuple[int, float]]) -> list[float]:
    """For each (pid, time) at which a worker was running a unit, returns the time until it started again."""
    victim_pids = {pid for pid, _ in faults}
    victim_executions = [execution for execution in executions if execution.pid in victim_pids]
    fault_times = {}
    for pid, time in faults:
        earlier = [item for item in victim_executions if item.pid == pid and item.start_time <= time]
        if earlier and (earlier[-1].end_time is None or earlier[-1].end_time > time + 0.01):
            fault_times[earlier[-1].unit_id] = time
    delays: dict[int, float] = {}
    for execution in executions:
        if execution.start_time > fault_times.get(execution.unit_id, float("inf")):
            delays.setdefault(execution.unit_id, execution.start_time - fault_times[execution.unit_id])
    return list(delays.values())


def compute_busy_seconds(
    executions: list[Execution], start_time: float, end_time: float, site: str = ""
) -> float:
    """Returns the time within the interval that completed executions took, at `site` or everywhere."""
    return sum(
        max(0, min(execution.end_time, end_time) - max(execution.start_time, start_time))
        for execution in executions
        if execution.end_time is not None and site in ("", execution.site)
    )
