"""What a benchmark measures. Times are Unix times in seconds."""

import bisect
from dataclasses import dataclass, field
from typing import Any

from .execution_trace import Execution
from .job import Job


class BenchmarkError(Exception):
    """A run failed, or a result was wrong."""


@dataclass(frozen=True)
class Progress:
    time: float
    saved_count: int
    site_counts: dict[str, int]  # A restarted master may count these from zero.


@dataclass
class ResourceUsage:
    """Of all processes with one role."""

    cpu_seconds: float = 0
    peak_megabytes: float = 0  # The resident size of the largest.
    private_megabytes: float = 0  # The same without the pages of programs and libraries, which are shared.


@dataclass
class RunRecord:
    job: Job
    launch_time: float
    progress: list[Progress] = field(default_factory=list)  # The last entry is at the last saved result.
    link_bytes: dict[tuple[str, str], int] = field(
        default_factory=dict
    )  # IP bytes by source and destination.
    status: dict[str, Any] = field(default_factory=dict)  # `metacomm status --json` at the end.
    first_saved_times: list[float] = field(default_factory=list)  # One per master process.
    exit_time: float | None = None  # Of `metacomm run`, which first checks the rest of the log.
    usage: dict[str, ResourceUsage] = field(default_factory=dict)
    machine_cpu_seconds: float | None = None  # Of every process on the machine, while the job ran.
    events: list[dict[str, Any]] = field(default_factory=list)  # As in testbed/events.jsonl.
    executions: list[Execution] = field(default_factory=list)

    @property
    def makespan(self) -> float:
        return self.progress[-1].time - self.launch_time

    @property
    def rate(self) -> float:
        return self.progress[-1].saved_count / self.makespan

    @property
    def remote_count(self) -> int:
        """The number of saved results from sites other than the master's."""
        master_site = self.job.sites[0].name
        if self.executions:
            first_sites = {
                execution.unit_id: execution.site
                for execution in reversed(self.executions)
                if execution.end_time
            }
            return sum(site != master_site for site in first_sites.values())
        return self.progress[-1].saved_count - self.progress[-1].site_counts[master_site]

    @property
    def remote_rate(self) -> float:
        return self.remote_count / self.makespan

    @property
    def inbound_bytes(self) -> int:
        """The IP bytes that reached the master's site."""
        master_site = self.job.sites[0].name
        return sum(size for (_, destination), size in self.link_bytes.items() if destination == master_site)

    def get_progress_at(self, time: float) -> Progress:
        """Returns the last entry not after `time`, or the first entry."""
        index = bisect.bisect_right(self.progress, time, key=lambda entry: entry.time)
        return self.progress[max(index - 1, 0)]

    def compute_rate(self, start_time: float, end_time: float, sites: list[str] | None = None) -> float:
        first, last = self.get_progress_at(start_time), self.get_progress_at(end_time)
        if first is last:
            return 0
        if sites is None:
            return (last.saved_count - first.saved_count) / (last.time - first.time)
        count = sum(last.site_counts[site] - first.site_counts[site] for site in sites)
        return count / (last.time - first.time)

    def compute_steady_rate(self, sites: list[str] | None = None) -> float:
        """The rate from 20% to 80% of the time between the first and the last saved result."""
        start_time = self.progress[0].time
        duration = self.progress[-1].time - start_time
        return self.compute_rate(start_time + 0.2 * duration, start_time + 0.8 * duration, sites)

    def find_events(self, action: str, role: str | None = None) -> list[dict[str, Any]]:
        return [event for event in self.events if event["action"] == action and event.get("role") == role]


@dataclass(frozen=True)
class Figure:
    name: str
    value: float
    unit: str = ""
    minimum: float | None = None  # The goal, if it has one.
    maximum: float | None = None

    @property
    def is_missed(self) -> bool:
        return (self.minimum is not None and not self.value >= self.minimum) or (
            self.maximum is not None and not self.value <= self.maximum
        )

    def format_line(self) -> str:
        value = f"{self.value:,.0f}" if abs(self.value) >= 1000 else f"{self.value:.4g}"
        line = f"  {self.name:<58} {value:>12} {self.unit:<10}"
        if self.minimum is None and self.maximum is None:
            return line.rstrip()
        goal = f">= {self.minimum:,.7g}" if self.minimum is not None else f"<= {self.maximum:,.7g}"
        return f"{line} goal {goal}{'  MISSED' if self.is_missed else ''}"
