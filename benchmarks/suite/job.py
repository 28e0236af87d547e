"""What a benchmark runs, independent of the system that runs it."""

from dataclasses import dataclass, field, replace
from pathlib import Path

Fault = dict[str, str | int]  # One [[fault]] table of a fault schedule.


@dataclass(frozen=True)
class Options:
    build_directory: Path
    scratch_directory: Path
    scale: float = 1
    peers: tuple[str, ...] = ()
    peer_prefix: Path | None = None
    should_tune_peers: bool = False
    should_emulate_links: bool = False
    should_keep_output: bool = False
    forcing_path: Path | None = None
    rainfall_sigma: float = 0
    seed: int = 1
    worker_limit: int | None = None

    def get_program(self, name: str) -> Path:
        return self.build_directory / "bin" / name


@dataclass(frozen=True)
class Site:
    name: str
    worker_count: int
    abi: str = ""
    slowdown: float = 1  # Multiplies the duration of its units.
    gateway_count: int = 2


@dataclass(frozen=True)
class Links:
    """The shape of the link between every two sites."""

    megabits_per_second: float = 20
    delay_milliseconds: float = 80
    queue_milliseconds: float = 500
    # The remaining members need the packet-level link.
    is_packet_level: bool = False
    loss_percent: float = 0
    congestion_control: str = "cubic"

    @property
    def bytes_per_second(self) -> float:
        return self.megabits_per_second * 1e6 / 8


@dataclass(frozen=True)
class Workload:
    """See workload/workload.h."""

    kind: str
    units: int
    seconds: float = 0
    sigma: float = 0
    size: int = 8
    tail_fraction: float = 0
    tail_factor: float = 1
    traces_saves: int | None = None  # None omits the key, which the workloads of earlier releases reject.
    round_size: int | None = None
    stall_unit: int | None = None
    stall_seconds: int | None = None
    large_unit: int | None = None
    large_size: int | None = None

    def format_specification(self, options: Options, trace_path: Path | None = None) -> str:
        values = vars(self) | {"seed": options.seed, "rainfall_sigma": options.rainfall_sigma}
        values |= {"forcing": options.forcing_path, "trace": trace_path}
        return ",".join(f"{key}={value}" for key, value in values.items() if value is not None)


@dataclass(frozen=True)
class SiteCut:
    site: str
    start_seconds: float
    duration_seconds: float


LAB_SITES = (Site("x86", 170, "x86_64"), Site("legacy", 300, "ppc32"), Site("arm", 170, "aarch64"))


@dataclass(frozen=True)
class Job:
    workload: Workload
    sites: tuple[Site, ...] = LAB_SITES  # The master is at the first.
    links: Links | None = Links()  # None leaves them unshaped.
    expected_seconds: float = 60  # Determines the timeout.
    faults: tuple[Fault, ...] = ()
    cut: SiteCut | None = None  # Unlike `faults`, it works on both kinds of link.
    settings: dict[str, str | int] = field(default_factory=dict)  # Top-level configuration keys.
    is_traced: bool = False
    is_flood_example: bool = False  # Runs flood_ensemble itself; the workload's kind is "mixed".
    is_spool_in_memory: bool = False  # Leaves the disk to the master, as separate hosts would.

    @property
    def timeout_seconds(self) -> float:
        return 3 * self.expected_seconds + 60

    @property
    def worker_count(self) -> int:
        return sum(site.worker_count for site in self.sites)

    def scale_length(self, scale: float) -> "Job":
        workload = replace(self.workload, units=max(1, round(self.workload.units * scale)))
        return replace(self, workload=workload, expected_seconds=self.expected_seconds * scale)


def set_slowdowns(*slowdowns: float) -> tuple[Site, ...]:
    """Returns LAB_SITES with the given slowdowns."""
    return tuple(
        replace(site, slowdown=slowdown) for site, slowdown in zip(LAB_SITES, slowdowns, strict=True)
    )
