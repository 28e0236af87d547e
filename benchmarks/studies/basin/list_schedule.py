"""The list schedule of the basin study, which knows every duration and fault, and transfers nothing.

It follows the hosts' events, since the search of ../list_schedule.py takes too long for a million members.
A host takes the first queue whose needs it has free, and from it the longest member that ends before its next
fault or time limit. Stores are unlimited, an allocation is renewed at once, and summaries take no time.
"""

import bisect
import dataclasses
import heapq
import itertools
import math
from collections import Counter
from collections.abc import Iterator

import numpy

from ..sites import SITES, Site
from .definition import FLOOD_SIZES, STAGES, YEAR_SIZE, Basin, Size
from .plan import HOST_GIBIBYTES

POLL_INTERVAL_SECONDS = 0.1  # For the hosts with free cores and without an event.


@dataclasses.dataclass
class Host:
    site: Site
    windows: Iterator[tuple[float, float]]
    free: list[int]  # Cores, GiB and GPUs.
    start_time: float = 0  # Of its current or next window.
    end_time: float = 0
    idle_time: float = 0  # When its last member ends.


@dataclasses.dataclass
class Queue:
    stage: str
    size: Size
    members: list[tuple[float, int]] = dataclasses.field(default_factory=list)  # Seconds and row, sorted.

    def take_longest(self, max_seconds: float) -> tuple[float, int] | None:
        count = bisect.bisect(self.members, (max_seconds, math.inf))
        return self.members.pop(count - 1) if count > 0 else None


class ListSchedule:
    def __init__(self, basin: Basin) -> None:
        self.basin, plan = basin, basin.plan
        self.hosts = [
            Host(site, plan.list_windows(machine, index), [plan.worker_count, HOST_GIBIBYTES, site.gpu_count])
            for site, machine in itertools.product(SITES, plan.machines)
            for index in range(machine.host_count if machine.site == site.name else 0)
        ]
        self.queues = {stage: [Queue(stage, Size())] for stage in STAGES}
        self.queues["flood"] = [Queue("flood", size.fit_host(plan.worker_count)) for size in FLOOD_SIZES]
        self.order = list(itertools.chain.from_iterable(self.queues.values()))
        self.ends: list[tuple[float, int, Queue, int, list[Host]]] = []
        self.start_counter = itertools.count()
        self.runoff_counts: Counter[int] = Counter()  # Of the ended ones, by year.

    def add_members(self, stage: str, rows: list[int]) -> None:
        for row in rows:
            queue = self.queues[stage][self.basin.size_indices[row] if stage == "flood" else 0]
            if stage == "runoff":
                queue.members.append((float(self.basin.seconds[stage][row]), row))
            else:
                bisect.insort(queue.members, (float(self.basin.seconds[stage][row]), row))
        if stage == "runoff":
            self.queues[stage][0].members.sort()

    def add_readers(self, stage: str, row: int) -> None:
        if stage == "spinup":
            self.add_members("runoff", numpy.flatnonzero(self.basin.basins == row).tolist())
        elif stage == "flood":
            self.add_members("loss", [row])
        elif stage == "runoff":
            self.runoff_counts[row // YEAR_SIZE] += 1
            if self.runoff_counts[row // YEAR_SIZE] == YEAR_SIZE:
                self.add_members("flood", self.basin.selected_rows[row // YEAR_SIZE].tolist())

    def change_resources(self, hosts: list[Host], size: Size, sign: int) -> None:
        for host in hosts:
            host.free = [free + sign * need for free, need in zip(host.free, size.amounts, strict=True)]

    def find_nodes(self, host: Host, size: Size, now: float) -> list[Host]:
        """Returns `host` and the idle hosts of its site with the longest windows, or nothing."""
        if size.node_count == 1:
            return [host]
        others = [item for item in self.hosts if item.site is host.site and item is not host]
        others = [item for item in others if max(item.idle_time, item.start_time) <= now < item.end_time]
        others.sort(key=lambda item: -item.end_time)
        return [host, *others[: size.node_count - 1]] if len(others) >= size.node_count - 1 else []

    def fill_host(self, host: Host, now: float) -> None:
        while host.end_time <= now:
            host.start_time, host.end_time = next(host.windows)
        deadline, slowdown = host.end_time, host.site.slowdown
        for queue in self.order if host.start_time <= now else []:
            size = queue.size
            while queue.members and all(map(int.__ge__, host.free, size.amounts)):
                hosts = self.find_nodes(host, size, now)
                seconds = min([deadline, *(item.end_time for item in hosts)]) - now
                if not hosts or not (member := queue.take_longest(seconds / slowdown)):
                    break
                end_time = now + member[0] * slowdown
                self.change_resources(hosts, size, -1)
                for item in hosts:
                    item.idle_time = max(item.idle_time, end_time)
                heapq.heappush(self.ends, (end_time, next(self.start_counter), queue, member[1], hosts))
            if host.free[0] == 0:
                return
            # No later member may delay one that waits for a whole host.
            idle_time = max(host.idle_time, now)
            is_waiting = queue.members and idle_time + queue.members[0][0] * slowdown <= host.end_time
            if is_waiting and size.core_count == self.basin.plan.worker_count and host.idle_time > now:
                deadline = idle_time
            elif is_waiting and size.node_count > 1 and not self.find_nodes(host, size, now):
                return

    def compute_makespan(self) -> float:
        self.add_members("spinup", self.basin.list_rows("spinup").tolist())
        now = poll_time = 0.0
        while self.ends or any(queue.members for queue in self.order):
            if self.ends and self.ends[0][0] <= poll_time:
                now, _, queue, row, hosts = heapq.heappop(self.ends)
                self.change_resources(hosts, queue.size, 1)
                self.add_readers(queue.stage, row)
            else:
                now, poll_time = poll_time, poll_time + POLL_INTERVAL_SECONDS
                hosts = self.hosts
            for host in hosts:
                if host.free[0] > 0:
                    self.fill_host(host, now)
        return now
