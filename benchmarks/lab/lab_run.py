"""The records of a run on many machines."""

import bisect
import itertools
from collections import Counter, defaultdict
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import NamedTuple

from ..suite.execution_trace import Execution, read_executions
from .event_log import Event, read_events
from .hosts import PID_INTERVAL_SECONDS


class Process(NamedTuple):
    host: str
    pid: int
    sample_time: float  # When it was first seen. Process ids are reused.


@dataclass
class LabRun:
    events: list[Event]
    executions: list[Execution]
    status: Event  # The last master's last.
    launch_time: float
    worker_counts: Counter[str]  # By site.
    save_times: dict[int, float]  # By unit id.

    @property
    def makespan(self) -> float:
        return float(self.status["last_saved_at"]) - self.launch_time

    def find_events(self, kind: str) -> list[Event]:
        return [event for event in self.events if event["kind"] == kind]

    @cached_property
    def unit_executions(self) -> dict[int, list[Execution]]:
        """Each list is in order of the start."""
        executions = defaultdict(list)
        for execution in self.executions:
            executions[execution.unit_id].append(execution)
        return executions

    @cached_property
    def first_executions(self) -> list[Execution]:
        """Of each unit, the execution that was complete first."""
        return [
            min(items, key=lambda item: item.end_time or float("inf"))
            for items in self.unit_executions.values()
        ]

    @cached_property
    def pid_processes(self) -> dict[tuple[str, int], list[Process]]:
        """The processes that have had an id on a machine."""
        processes = defaultdict(list)
        for event in self.find_events("pids"):
            for host, pids in event["hosts"].items():
                for pid in pids:
                    processes[event["machine"], pid].append(Process(host, pid, event["time"]))
        return processes

    @cached_property
    def host_endings(self) -> dict[str, list[Event]]:
        endings = defaultdict(list)
        for event in self.events:
            if event["kind"] in ("death", "expiry", "exit"):
                endings[event["host"]].append(event)
        return endings

    def find_process(self, execution: Execution) -> Process:
        """A process that ended before its first sample has no host."""
        for process in reversed(self.pid_processes.get((execution.file_name, execution.pid), [])):
            if process.sample_time < execution.start_time + 2 * PID_INTERVAL_SECONDS:
                return process
        return Process("", execution.pid, 0)

    def find_ending(self, execution: Execution) -> Event | None:
        """Returns the event that ended the allocation in which `execution` ran."""
        endings = self.host_endings[self.find_process(execution).host]
        return next((event for event in endings if event["time"] > execution.start_time), None)


def read_save_times(positions_path: Path, events: list[Event]) -> dict[int, float]:
    """A result is durable when the first holder's commit position has reached the end of its batch."""
    samples = sorted(sample for event in events if event["kind"] == "commits" for sample in event["samples"])
    positions = list(itertools.accumulate((position for _, position in samples), max))
    save_times = {}
    for line in positions_path.read_text().splitlines():
        position, *unit_ids = map(int, line.split())
        time = samples[min(bisect.bisect_left(positions, position), len(samples) - 1)][0]
        for unit_id in unit_ids:
            save_times[unit_id] = time
    return save_times


def read_run(directory: Path) -> LabRun:
    events = read_events(directory / "events")
    statuses = [event["status"] for event in events if event["kind"] == "status"]
    launches = [event for event in events if event["kind"] == "launch"]
    worker_counts: Counter[str] = Counter()
    for launch in launches:
        worker_counts += Counter({launch.get("site", ""): launch["workers"]})
    status = max(statuses, key=lambda status: status["updated_at"])
    executions = read_executions(directory / "traces")
    save_times = read_save_times(directory / "positions", events)
    return LabRun(events, executions, status, launches[0]["time"], worker_counts, save_times)
