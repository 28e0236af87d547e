"""The emulated sites of the benchmark studies, and their faults."""

import dataclasses
import itertools
import math

import numpy

HOST_COUNT, CORE_COUNT = 4, 4
TIME_LIMIT_SECONDS, QUEUE_SECONDS = 45, 1


@dataclasses.dataclass(frozen=True)
class Site:
    name: str
    abi: str
    slowdown: float
    gpu_count: int  # On each host.
    hosts_per_allocation: int


SITES = [
    Site("home", "x86_64", 1, 0, 4),
    Site("legacy", "ppc32", 1.5, 0, 4),
    Site("arm", "aarch64", 1.25, 1, 2),
]


@dataclasses.dataclass(frozen=True)
class Fault:
    kind: str  # "host" or "cut"; "site" erases the whole site, which never returns.
    site: str
    start_seconds: float
    duration_seconds: float = math.inf
    host_index: int = 0

    def format_table(self) -> str:
        keys = {
            "host": f'action = "kill"\nrole = "host"\nindex = {self.host_index}\n',
            "cut": 'action = "cut"\n',
            "site": 'action = "kill"\nrole = "site"\nerase = true\n',
        }[self.kind]
        duration = "" if self.kind == "site" else f'duration = "{self.duration_seconds}s"\n'
        return f'[[fault]]\nat = "{self.start_seconds}s"\nsite = "{self.site}"\n{keys}{duration}'


def compute_allocated_times(all_hosts_are_up: numpy.ndarray, times: numpy.ndarray) -> numpy.ndarray:
    """An allocation's queue wait begins once the previous one has ended and all of its hosts are up."""
    is_allocated, end_time = numpy.zeros(len(times), bool), 0.0
    while (candidate_times := times[all_hosts_are_up & (times >= end_time)]).size:
        start_time = candidate_times[0] + QUEUE_SECONDS
        end_time = start_time + TIME_LIMIT_SECONDS
        is_allocated |= (times >= start_time) & (times < end_time)
    return is_allocated


@dataclasses.dataclass
class Testbed:
    bits_per_second: int = 20_000_000
    store_size: int | None = None  # At each site.
    has_allocations: bool = True
    faults: list[Fault] = dataclasses.field(default_factory=list)

    def format_configuration(self, trace_path: str) -> str:
        text = f'reissue_timeout = "10s"\nignored_paths = ["{trace_path}"]\n'
        for site in SITES:
            text += f'[[site]]\nname = "{site.name}"\nabi = "{site.abi}"\n'
            text += (
                f"emulate_hosts = {{ count = {HOST_COUNT}, cores = {CORE_COUNT}, gpus = {site.gpu_count} }}\n"
            )
            if self.has_allocations:
                text += f"emulate_batch = {{ hosts_per_allocation = {site.hosts_per_allocation}, "
                text += f'time_limit = "{TIME_LIMIT_SECONDS}s", queue_wait = "{QUEUE_SECONDS}s" }}\n'
            if self.store_size is not None:
                text += f'store_size = "{self.store_size}B"\n'
        for first, second in itertools.combinations(SITES, 2):
            text += f'[[link]]\nsites = ["{first.name}", "{second.name}"]\n'
            text += f'emulate = {{ bandwidth = "{self.bits_per_second}bit/s", delay = "80ms" }}\n'
        return text

    def compute_availability(self, site: Site, times: numpy.ndarray) -> numpy.ndarray:
        """Returns whether each host of `site` can compute at each of `times`. A cut stops no host."""
        is_available = numpy.ones((HOST_COUNT, len(times)), bool)
        for fault in self.faults:
            if fault.site == site.name and fault.kind != "cut":
                hosts = slice(None) if fault.kind == "site" else fault.host_index
                elapsed = times - fault.start_seconds
                is_available[hosts, (elapsed >= 0) & (elapsed < fault.duration_seconds)] = False
        if self.has_allocations:
            for hosts_are_up in is_available.reshape(-1, site.hosts_per_allocation, len(times)):
                hosts_are_up &= compute_allocated_times(hosts_are_up.all(axis=0), times)
        return is_available
