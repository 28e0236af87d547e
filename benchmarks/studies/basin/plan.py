"""The machines of a basin run and its faults, as plan.json has them."""

import dataclasses
import json
import math
from collections.abc import Iterator
from pathlib import Path

from ...lab.hosts import REBOOT_SECONDS, get_first_time_limit

FULL_HOST_COUNT, HOST_GIBIBYTES = 640, 128
LINK_BYTES_PER_SECOND = 2.5e6


@dataclasses.dataclass
class Machine:
    name: str
    site: str
    role: str  # "master", "gateway" or "hosts".
    host_count: int = 0
    gpu_count: int = 0  # On each host.
    death_seconds: list[float] = dataclasses.field(default_factory=list)


@dataclasses.dataclass
class Plan:
    """Times are seconds from the launch."""

    seed: int
    event_count: int
    grid_side: int
    worker_count: int  # On each host.
    work_seconds: float  # The members' core seconds, divided by the speed of all cores.
    time_limit_seconds: float
    outages: dict[str, tuple[float, float]]  # The start and the end, by site.
    machines: list[Machine]
    store_size: int = 0  # At each site.

    def count_hosts(self, site: str) -> int:
        return sum(machine.host_count for machine in self.machines if machine.site == site)

    def count_cores(self, site: str) -> int:
        return self.worker_count * self.count_hosts(site)

    def list_deaths(self, site: str) -> list[tuple[float, int]]:
        """Returns the time of each, and the host's index in the site."""
        deaths, first_index = [], 0
        for machine in (machine for machine in self.machines if machine.site == site):
            for index, time in enumerate(machine.death_seconds):
                deaths.append((time, first_index + index % machine.host_count))
            first_index += machine.host_count
        return deaths

    def list_windows(self, machine: Machine, host_index: int) -> Iterator[tuple[float, float]]:
        """Yields the start and the end of each allocation of a host, if none is released early."""
        faults = [
            (time, time + REBOOT_SECONDS) for time in machine.death_seconds[host_index :: machine.host_count]
        ]
        faults += [(start, end) for site, (start, end) in self.outages.items() if site == machine.site]
        start, limit = 0.0, get_first_time_limit(f"{machine.name}-{host_index}", self.time_limit_seconds)
        for fault_start, fault_end in [*sorted(faults), (math.inf, math.inf)]:
            while start < fault_start:
                yield start, min(start + limit, fault_start)
                start, limit = min(start + limit, fault_start), self.time_limit_seconds
            start = max(start, fault_end)

    def save(self, directory: Path) -> None:
        (directory / "plan.json").write_text(json.dumps(dataclasses.asdict(self), indent=1))


def load_plan(directory: Path) -> Plan:
    values = json.loads((directory / "plan.json").read_text())
    return Plan(**values | {"machines": [Machine(**machine) for machine in values["machines"]]})
