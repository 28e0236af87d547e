"""The machines of a basin run and its faults, as plan.json has them."""

import dataclasses
import json
from pathlib import Path


@dataclasses.dataclass
class Machine:
    name: str
    site: str
    role: str  # "master", "gateway" or "hosts".
    host_count: int = 0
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

    def count_cores(self, site: str) -> int:
        return self.worker_count * sum(item.host_count for item in self.machines if item.site == site)

    def save(self, directory: Path) -> None:
        (directory / "plan.json").write_text(json.dumps(dataclasses.asdict(self), indent=1))


def load_plan(directory: Path) -> Plan:
    values = json.loads((directory / "plan.json").read_text())
    return Plan(**values | {"machines": [Machine(**machine) for machine in values["machines"]]})
