"""The list schedule that knows every duration and fault, and transfers nothing.

Members are taken by their longest path to the end, and inserted where they end first, also into earlier gaps.
None starts where a fault or a time limit would end it. Summaries take no time, unless `transfer_seconds` has,
by stage, the time that the last partials need from a remote site after a member has ended there.
"""

import math
from collections.abc import Callable

import numpy

from .members import Member
from .sites import CORE_COUNT, HOST_COUNT, SITES, Testbed

SLOT_SECONDS = 0.05


def sort_by_path_length(members: list[Member], get_length: Callable[[Member], float]) -> list[Member]:
    """`members` has each member after its dependencies, and so has the result."""
    lengths = dict.fromkeys(members, 0.0)
    for member in reversed(members):
        lengths[member] += get_length(member)
        for dependency in member.dependencies:
            lengths[dependency] = max(lengths[dependency], lengths[member])
    return sorted(members, key=lambda member: -lengths[member])


def sort_by_first_gpu_member(members: list[Member]) -> list[Member]:
    """Puts each member with a GPU, after those that it needs, before the others. Otherwise the GPUs wait."""
    sorted_members: dict[Member, None] = {}

    def add_member(member: Member) -> None:
        if member not in sorted_members:
            for dependency in member.dependencies:
                add_member(dependency)
            sorted_members[member] = None

    for member in sorted(members, key=lambda member: -member.gpu_count):
        add_member(member)
    return list(sorted_members)


def find_gap(fits: numpy.ndarray, slot_count: int, node_count: int) -> tuple[int, numpy.ndarray] | None:
    """Returns the first slot from which `node_count` hosts fit for `slot_count` slots, and those hosts."""
    totals = numpy.pad(fits.cumsum(axis=1, dtype=numpy.int32), ((0, 0), (1, 0)))
    can_start = totals[:, slot_count:] - totals[:, :-slot_count] == slot_count
    starts = numpy.flatnonzero(can_start.sum(axis=0) >= node_count)
    return (int(starts[0]), numpy.flatnonzero(can_start[:, starts[0]])[:node_count]) if starts.size else None


def schedule_members(
    members: list[Member], testbed: Testbed, horizon_seconds: float, transfer_seconds: dict[str, float]
) -> float:
    """Returns the makespan in seconds, or infinity if it exceeds `horizon_seconds`."""
    times = numpy.arange(SLOT_SECONDS / 2, horizon_seconds, SLOT_SECONDS)
    availability = {site: testbed.compute_availability(site, times).astype(numpy.int8) for site in SITES}
    free_cores = {site: availability[site] * CORE_COUNT for site in SITES}
    free_gpus = {site: availability[site] * site.gpu_count for site in SITES}
    end_slots: dict[Member, int] = {}
    makespan = 0.0
    for member in members:
        ready_slot = max((end_slots[dependency] for dependency in member.dependencies), default=0)
        candidates = []
        for site in SITES:
            slot_count = round(member.seconds * site.slowdown / SLOT_SECONDS)
            fits = (free_cores[site] >= member.core_count) & (free_gpus[site] >= member.gpu_count)
            if gap := find_gap(fits[:, ready_slot:], slot_count, member.node_count):
                end_slot = ready_slot + gap[0] + slot_count
                saved_time = end_slot * SLOT_SECONDS + (site != SITES[0]) * transfer_seconds.get(
                    member.stage, 0
                )
                candidates.append((saved_time, end_slot, ready_slot + gap[0], site, gap[1]))
        if not candidates:
            return math.inf
        saved_time, end_slots[member], start_slot, site, hosts = min(
            candidates, key=lambda candidate: candidate[0]
        )
        makespan = max(makespan, saved_time)
        free_cores[site][hosts, start_slot : end_slots[member]] -= member.core_count
        free_gpus[site][hosts, start_slot : end_slots[member]] -= member.gpu_count
    return makespan


def compute_makespan(
    members: list[Member], testbed: Testbed, transfer_seconds: dict[str, float] | None = None
) -> float:
    """Returns the best of the schedules with paths in seconds, in core seconds, and with the GPUs first."""
    orders = [
        sort_by_path_length(members, lambda member: member.seconds),
        sort_by_path_length(members, lambda member: member.seconds * member.total_core_count),
    ]
    if any(member.gpu_count for member in members):
        orders.append(sort_by_first_gpu_member(orders[-1]))
    core_seconds = sum(member.seconds * member.total_core_count for member in members)
    horizon_seconds = 60 + core_seconds / (HOST_COUNT * CORE_COUNT)
    return min(schedule_members(order, testbed, horizon_seconds, transfer_seconds or {}) for order in orders)
