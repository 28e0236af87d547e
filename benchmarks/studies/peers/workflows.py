"""Usage: python -m benchmarks.studies.peers.workflows STUDY taskvine|dask PREFETCH|unplaced

The studies `selection` and `grids`, written by hand for a task system. It reads the study's tables in the
current directory, and writes values.json and hazard.npz.
"""

import collections
import csv
import heapq
import itertools
import json
import os
import sys
from collections.abc import Callable
from pathlib import Path

import numpy

from ..sites import CORE_COUNT, SITES
from .reductions import Summary, decode_summary, reduce_inputs
from .tasks import HOSTS, File, MemberTask, ReductionTask, TaskSystem

# The stage decides a member's priority, and then its duration in seconds.
STAGE_PRIORITIES = {"spinup": 300, "runoff": 200, "flood": 100, "loss": 0}
REDUCTION_PRIORITY, SELECTED_COUNT = 1000, 3
MINIMUM_STOLEN_QUEUE_LENGTH, LONG_RUNOFF_SECONDS = 8, 3


class Dispatcher:
    """Keeps CORE_COUNT + prefetch_count members on each host. With None, it leaves all to the task system."""

    def __init__(self, system: TaskSystem, prefetch_count: int | None) -> None:
        self.system, self.prefetch_count = system, prefetch_count
        self.values: dict[str, dict[int, int]] = collections.defaultdict(dict)
        # A heap of groups for each site, and for None with those that have no site yet.
        self._queues: dict[str | None, list[tuple[float, int, list[MemberTask]]]] = collections.defaultdict(
            list
        )
        self._sequence = itertools.count()
        self._member_counts: collections.Counter[str | None] = collections.Counter()
        self._submitted_count = 0

    def add_group(self, members: list[MemberTask]) -> None:
        """All `members` run at one site: theirs, or the first that has room."""
        members = sorted(members, key=lambda member: -member.priority)
        if self.prefetch_count is None:
            for member in members:
                member.site = None
                self.submit_task(member)
        else:
            heapq.heappush(
                self._queues[members[0].site], (-members[0].priority, next(self._sequence), members)
            )

    def submit_task(self, task: MemberTask | ReductionTask) -> None:
        self._submitted_count += 1
        self.system.submit_task(task)

    def run_tasks(self) -> None:
        self._fill_hosts()
        while self._submitted_count:
            task = self.system.wait_for_task()
            self._submitted_count -= 1
            if isinstance(task, MemberTask):
                self._member_counts[task.host] -= 1
                self.values[task.stage][task.row] = task.value
            task.on_completion(task)
            self._fill_hosts()

    def _fill_hosts(self) -> None:
        for window_size in range(1, CORE_COUNT + (self.prefetch_count or 0) + 1):
            for site in sorted(SITES, key=lambda site: site.slowdown):
                for host in HOSTS[site.name]:
                    if self._member_counts[host] < window_size and (member := self._take_member(site.name)):
                        member.host = host
                        self._member_counts[host] += 1
                        self.submit_task(member)

    def _take_member(self, site: str) -> MemberTask | None:
        queues = [queue for queue in (self._queues[site], self._queues[None]) if queue]
        if not queues:
            return self._steal_member()
        members = heapq.heappop(min(queues, key=lambda queue: queue[0]))[2]
        for member in members:
            member.site = site
        for member in members[1:]:
            self.add_group([member])
        return members[0]

    def _steal_member(self) -> MemberTask | None:
        """Only a member without a grid may leave its site, and only a long queue is worth the transfer."""
        queue = max(self._queues.values(), key=len)
        if len(queue) < MINIMUM_STOLEN_QUEUE_LENGTH or queue[0][2][0].has_grid:
            return None
        return heapq.heappop(queue)[2][0]


class ReductionTree:
    """Reduces groups of grids at their site as they arrive. One compressed summary leaves each site."""

    def __init__(self, dispatcher: Dispatcher, kind: str, group_count: int, fan_in: int) -> None:
        self._dispatcher, self._kind, self._fan_in = dispatcher, kind, fan_in
        self._unsubmitted_count = group_count
        self._incomplete_groups: list[list[MemberTask]] = []
        self._inputs: dict[str | None, list[list[File]]] = collections.defaultdict(list)
        self._running_counts: collections.Counter[str | None] = collections.Counter()
        self._site_summaries: list[bytes] = []

    def expect_group(self, members: list[MemberTask]) -> None:
        self._unsubmitted_count -= 1
        self._incomplete_groups.append(members)
        self._dispatcher.add_group(members)

    def add_group(self, members: list[MemberTask]) -> None:
        self._incomplete_groups.remove(members)
        self._inputs[members[0].site].append([member.output for member in members])
        self._submit_reductions()

    def merge_site_summaries(self) -> Summary:
        return decode_summary(reduce_inputs(self._kind, False, [[data] for data in self._site_summaries]))

    def _submit_reductions(self) -> None:
        open_sites = {members[0].site for members in self._incomplete_groups}
        may_grow = self._unsubmitted_count > 0 or None in open_sites
        for site, inputs in list(self._inputs.items()):
            is_last = not (may_grow or site in open_sites or self._running_counts[site])
            if is_last or len(inputs) >= self._fan_in:
                self._running_counts[site] += 1
                on_completion = self._add_site_summary if is_last else self._add_partial_summary
                self._submit_reduction(
                    site, self._inputs.pop(site), is_last and site != "home", on_completion
                )

    def _submit_reduction(
        self,
        site: str | None,
        inputs: list[list[File]],
        should_compress: bool,
        on_completion: Callable[[ReductionTask], None],
    ) -> None:
        task = ReductionTask(
            priority=REDUCTION_PRIORITY,
            on_completion=on_completion,
            site=site,
            host=HOSTS[site][0] if site else None,
            kind=self._kind,
            inputs=inputs,
            should_compress=should_compress,
        )
        self._dispatcher.submit_task(task)

    def _add_partial_summary(self, task: ReductionTask) -> None:
        self._running_counts[task.site] -= 1
        self._inputs[task.site].append([task.output])
        if self._kind == "statistics":  # No other task reads these grids.
            for file in itertools.chain(*task.inputs):
                self._dispatcher.system.release_file(file)
        self._submit_reductions()

    def _add_site_summary(self, task: ReductionTask) -> None:
        """A task of its own at the master's site fetches each summary, so that the transfers overlap."""
        self._submit_reduction("home", [[task.output]], False, self._read_site_summary)

    def _read_site_summary(self, task: ReductionTask) -> None:
        self._site_summaries.append(self._dispatcher.system.read_file(task.output))


def read_table(name: str) -> list[dict[str, str]]:
    return list(csv.DictReader(Path(name).read_text().splitlines()))


def create_member(
    stage: str,
    row: int,
    seconds: str,
    grid_side: int,
    keys: list[str],
    inputs: list[File],
    on_completion: Callable[[MemberTask], None],
    site: str | None = None,
) -> MemberTask:
    slowdowns = "".join(f",{site.name}={site.slowdown}" for site in SITES)
    paths = [os.path.abspath(name) for name in ("study_member", "trace")]
    return MemberTask(
        priority=STAGE_PRIORITIES[stage] + float(seconds),
        on_completion=on_completion,
        site=site,
        stage=stage,
        row=row,
        command=[*paths, slowdowns, stage, seconds, str(grid_side), *keys],
        inputs=inputs,
        has_grid=grid_side > 0,
    )


def run_selection(dispatcher: Dispatcher) -> Summary:
    events = read_table("events.csv")
    year_sizes = collections.Counter(event["year"] for event in events)
    storms = {path.stem: dispatcher.system.declare_file(path) for path in Path.cwd().glob("storms/*.npy")}
    tree = ReductionTree(dispatcher, "largest", len(year_sizes), fan_in=8)
    runoffs: dict[str, list[MemberTask]] = collections.defaultdict(list)
    floods: dict[str, list[MemberTask]] = {}

    def add_runoffs(spinup: MemberTask) -> None:
        for row, event in enumerate(events):
            if int(event["basin"]) == spinup.row:
                inputs = [spinup.output, storms[event["storm"]]]
                member = create_member("runoff", row, event["runoff"], 64, [event["key"]], inputs, add_floods)
                if (
                    float(event["runoff"]) < LONG_RUNOFF_SECONDS
                ):  # In the order of years, which floods wait for.
                    member.priority = STAGE_PRIORITIES["runoff"] - row / len(events)
                dispatcher.add_group([member])

    def add_floods(runoff: MemberTask) -> None:
        year = events[runoff.row]["year"]
        runoffs[year].append(runoff)
        if len(runoffs[year]) == year_sizes[year]:
            selected = sorted(runoffs[year], key=lambda member: (-member.value, member.row))[:SELECTED_COUNT]
            floods[year] = [
                create_member("flood", item.row, events[item.row]["flood"], 320, [], [item.output], add_loss)
                for item in selected
            ]
            tree.expect_group(floods[year])

    def add_loss(flood: MemberTask) -> None:
        event = events[flood.row]
        loss = create_member(
            "loss", flood.row, event["loss"], 0, [], [flood.output], lambda _: None, flood.site
        )
        dispatcher.add_group([loss])
        if all(member.row in dispatcher.values["flood"] for member in floods[event["year"]]):
            tree.add_group(floods[event["year"]])

    for row, basin in enumerate(read_table("basins.csv")):
        dispatcher.add_group(
            [create_member("spinup", row, basin["seconds"], 256, [basin["key"]], [], add_runoffs, "home")]
        )
    dispatcher.run_tasks()
    largest = tree.merge_site_summaries()["largest"]
    return {"largest": largest[[-1, 0]]}


def run_grids(dispatcher: Dispatcher) -> Summary:
    events = read_table("events.csv")
    tree = ReductionTree(dispatcher, "statistics", len(events), fan_in=32)
    for row, event in enumerate(events):
        member = create_member(
            "flood", row, event["seconds"], 448, [event["key"]], [], lambda flood: tree.add_group([flood])
        )
        tree.expect_group([member])
    dispatcher.run_tasks()
    summary = tree.merge_site_summaries()
    return summary | {"mean": summary["sum"] / len(events)}


def create_system(name: str, prefetch_count: int | None) -> TaskSystem:
    """Imports only the system that runs, since start-up is measured."""
    if name == "dask":
        from .dask_system import DaskSystem

        return DaskSystem()
    from .taskvine_system import TaskVineSystem

    return TaskVineSystem(1 + (1 if prefetch_count is None else prefetch_count) / CORE_COUNT)


def main() -> None:
    study_name, system_name, prefetch = sys.argv[1:]
    prefetch_count = None if prefetch == "unplaced" else int(prefetch)
    dispatcher = Dispatcher(create_system(system_name, prefetch_count), prefetch_count)
    summary = {"selection": run_selection, "grids": run_grids}[study_name](dispatcher)
    with open("hazard.npz", "wb") as maps_file, open("values.json", "w") as values_file:
        numpy.savez(maps_file, **summary)
        json.dump(dispatcher.values, values_file)
        for file in (maps_file, values_file):
            file.flush()
            os.fsync(file.fileno())
    os._exit(0)  # The task system's shutdown is not measured.


if __name__ == "__main__":
    main()
