"""The lab's full run, and the design target."""

import shutil
from collections.abc import Iterator
from pathlib import Path

from .common_figures import (
    Scenario,
    report_executions,
    report_rates,
    report_reissue_delay,
    report_resources,
    report_share,
)
from .fault_scenarios import get_master_restart
from .host_runner import Kill, run_on_hosts
from .job import LAB_SITES, Fault, Job, Links, Options, Site, SiteCut, Workload
from .metacomm_runner import run_metacomm
from .record import BenchmarkError, Figure, RunRecord
from .roofline import GOODPUT_FRACTION, compute_ideal_makespan, describe_workload
from .run_directory import MEMORY_DIRECTORY

THREADS_PER_WORKER = 2
RESERVED_PID_COUNT = 8000
DESIGN_UNITS_PER_SECOND = 60_000  # What one machine of 32 cores sustains with that many processes.
DESIGN_UNIT_COUNT = 100_000_000
LATE_MASTER_KILL: Fault = {"at": "90%", "action": "kill", "role": "master"}


def list_full_run_kills() -> list[Kill]:
    gateway_sites = [site.name for site in LAB_SITES] * 2
    return [
        *(Kill(0.02 + 0.016 * order, "worker") for order in range(60)),
        *(Kill(0.07 + 0.15 * order, "gateway", site) for order, site in enumerate(gateway_sites)),
        Kill(0.35, "master"),
        Kill(0.5, "host"),
        Kill(0.8, "master"),
    ]


def run_lab_ensemble(options: Options) -> Iterator[Figure]:
    """2 million members of 0.4 s, 40 GB; 68 kills, a 5-minute cut, and the loss of the master's host."""
    cut_seconds = 300 * options.scale
    workload = Workload("mixed", 2_000_000, 0.4, 0.2)
    cut = SiteCut("legacy", 150 * options.scale, cut_seconds)
    job = Job(
        workload, links=Links(is_packet_level=True), expected_seconds=1500, cut=cut, is_flood_example=True
    )
    job = job.scale_length(options.scale)
    properties = describe_workload(job, options)
    required_size = 1.12 * job.workload.units * properties.result_size
    for directory, size in (
        (options.scratch_directory, required_size),
        (MEMORY_DIRECTORY, 2 * required_size),
    ):
        if shutil.disk_usage(directory).free < size:
            raise BenchmarkError(f"{directory} needs {size / 1e9:.0f} GB; lower --scale")

    record = run_on_hosts(job, options, list_full_run_kills())
    remote_count = record.remote_count
    wire_size = record.inbound_bytes / remote_count
    yield Figure("results verified", job.workload.units)
    yield from report_rates(record)
    yield Figure(
        "limit of the workers alone",
        job.workload.units / compute_ideal_makespan(job, properties),
        "results/s",
    )
    yield Figure("result bytes per link byte", properties.result_size / wire_size / GOODPUT_FRACTION, "x")
    yield from report_share(record, compute_ideal_makespan(job, properties, wire_size, cut_seconds), 97)
    zstd_seconds = remote_count * properties.zstd_size / GOODPUT_FRACTION / (2 * Links().bytes_per_second)
    yield Figure("remote results", remote_count)
    yield Figure("time that both links would need for them with zstd", zstd_seconds, "s")
    yield Figure("makespan against that time", record.makespan / zstd_seconds, "x", maximum=0.5)
    for (source, destination), size in record.link_bytes.items():
        yield Figure(f"IP bytes from {source} to {destination}", size / 1e6, "MB")
    for role, count in (("worker", 60), ("gateway", 6), ("master", 2), ("host", 1)):
        yield Figure(f"{role}s killed", len(record.find_events("kill", role)), minimum=count)
    yield from report_reissue_delay(record, "kill")
    yield from report_executions(record, 1.05)
    yield from report_resources(record)


def make_eight_sites(worker_count: int) -> tuple[Site, ...]:
    return tuple(Site(f"site{index}", worker_count, LAB_SITES[index % 3].abi) for index in range(8))


def report_design_run(record: RunRecord) -> Iterator[Figure]:
    yield Figure("results verified", record.job.workload.units, minimum=DESIGN_UNIT_COUNT)
    yield from report_rates(record)
    kill_time, saved_time = get_master_restart(record)
    yield Figure("master kill to the first new saved result", saved_time - kill_time, "s", maximum=10)
    yield Figure("false deaths", record.status["worker_death_count"], maximum=0)
    yield from report_resources(record)


def run_design_units(options: Options) -> Iterator[Figure]:
    """100 million empty units from 7 remote sites of 4 workers, and a master restart at 90%."""
    sites = (Site("site0", 0), *make_eight_sites(4)[1:])
    job = Job(Workload("random", DESIGN_UNIT_COUNT), sites, expected_seconds=120, faults=(LATE_MASTER_KILL,))
    yield from report_design_run(run_metacomm(job.scale_length(options.scale), options))


def run_design_target(options: Options) -> Iterator[Figure]:
    """8 sites, 20,000 workers or as many as fit, 100 million small units, and a master restart at 90%."""
    pid_limit = int(Path("/proc/sys/kernel/pid_max").read_text())
    worker_count = options.worker_limit or min(20_000, (pid_limit - RESERVED_PID_COUNT) // THREADS_PER_WORKER)
    unit_seconds = worker_count / DESIGN_UNITS_PER_SECOND
    # The same units, on the lab's 640 workers for 40 s.
    reference_job = Job(Workload("random", round(40 * 640 / unit_seconds), unit_seconds))
    reference = run_metacomm(reference_job, options)

    sites = make_eight_sites(worker_count // 8)
    workload = Workload("random", DESIGN_UNIT_COUNT, unit_seconds)
    job = Job(
        workload,
        sites,
        expected_seconds=DESIGN_UNIT_COUNT / DESIGN_UNITS_PER_SECOND,
        faults=(LATE_MASTER_KILL,),
    )
    job = job.scale_length(options.scale)
    record = run_metacomm(job, options)
    yield Figure("worker processes", job.worker_count, minimum=20_000)
    yield from report_design_run(record)
    yield from report_share(record, compute_ideal_makespan(job, describe_workload(job, options)), None)
    for role in ("gateway", "master"):
        reference_seconds = reference.usage[role].cpu_seconds / reference_job.workload.units
        ratio = record.usage[role].cpu_seconds / job.workload.units / reference_seconds
        yield Figure(f"{role} CPU per unit with 640 workers", 1e6 * reference_seconds, "us")
        yield Figure(f"{role} CPU per unit against that", ratio, "x", maximum=1.5)


SCALE_SCENARIOS: dict[str, Scenario] = {
    "lab": run_lab_ensemble,
    "design-target": run_design_target,
    "design-units": run_design_units,
}
