"""Saved results per second in each regime, with default settings, against the limit and the peers."""

from collections.abc import Iterator
from dataclasses import dataclass, replace

from .common_figures import (
    SHARE_OF_LIMIT,
    Scenario,
    compare_with_peers,
    report_executions,
    report_rates,
    report_reissue_delay,
    report_resources,
    report_share,
)
from .job import Fault, Job, Links, Options, Site, Workload, set_slowdowns
from .metacomm_runner import run_metacomm
from .peer_runner import PeerSettings, run_peer
from .record import Figure
from .roofline import GOODPUT_FRACTION, compute_ideal_makespan, describe_workload, measure_disk_rate

PACKET_LINKS = Links(is_packet_level=True)
LAB_UNIT_SECONDS = 2


def make_lab_faults(cut_seconds: float) -> tuple[Fault, ...]:
    return (
        {"at": "5%", "action": "kill", "role": "worker", "repeat": 36, "interval": "2.4%"},
        {"at": "25%", "action": "cut", "site": "legacy", "duration": f"{cut_seconds}s"},
        {"at": "65%", "action": "kill", "role": "master"},
    )


def run_with_lab_faults(
    workload: Workload, options: Options, share_goal: float | None, execution_goal: float
) -> Iterator[Figure]:
    seconds = workload.units * workload.seconds / 640
    job = Job(workload, expected_seconds=seconds, is_traced=True, is_flood_example=True)
    job = replace(job, faults=make_lab_faults(15 * min(options.scale, 1))).scale_length(options.scale)
    record = run_metacomm(job, options)
    yield from report_rates(record)
    yield from report_share(record, compute_ideal_makespan(job, describe_workload(job, options)), share_goal)
    yield Figure("workers killed", len(record.find_events("kill", "worker")), minimum=36)
    yield Figure("masters killed", len(record.find_events("kill", "master")), minimum=1)
    yield from report_executions(record, execution_goal)
    yield from report_reissue_delay(record, "kill")
    yield from report_resources(record)


def run_main_job(options: Options) -> Iterator[Figure]:
    """The flood ensemble: 20,000 members of 2 s; 36 worker kills, a 15 s cut and a master kill."""
    return run_with_lab_faults(Workload("mixed", 20_000, LAB_UNIT_SECONDS, sigma=0.2), options, None, 1.05)


def run_compute_bound(options: Options) -> Iterator[Figure]:
    """The main job, five minutes long."""
    return run_with_lab_faults(Workload("mixed", 96_000, LAB_UNIT_SECONDS, sigma=0.2), options, 97, 1.05)


@dataclass(frozen=True)
class LinkBoundScenario:
    workload: Workload
    peer_ratio_goal: float | None = None
    share_goal: float | None = None

    def make_job(self, options: Options, links: Links = PACKET_LINKS) -> Job:
        sites = set_slowdowns(LAB_UNIT_SECONDS / self.workload.seconds, 1, 1)
        return Job(self.workload, sites, links, expected_seconds=90).scale_length(options.scale)

    def run_scenario(self, options: Options) -> Iterator[Figure]:
        """Remote workers offer several times what their links carry; the master's site runs 2 s units."""
        job = self.make_job(options)
        properties = describe_workload(job, options)
        record = run_metacomm(job, options)
        is_compressible = self.workload.kind != "random"
        capacity = 2 * PACKET_LINKS.bytes_per_second
        payload_size = record.inbound_bytes * GOODPUT_FRACTION / record.remote_count
        limit = capacity * GOODPUT_FRACTION / (payload_size if is_compressible else properties.result_size)
        yield from report_rates(record)
        yield Figure("remote rate", record.remote_rate, "results/s")
        yield Figure("steady remote rate", record.compute_steady_rate(["legacy", "arm"]), "results/s")
        yield Figure("result bytes per link byte", properties.result_size / payload_size, "x")
        yield Figure("the same with zstd -3", properties.result_size / properties.zstd_size, "x")
        yield Figure(
            "limit of both links" + (" at that compression" if is_compressible else ""), limit, "results/s"
        )
        yield Figure(SHARE_OF_LIMIT, 100 * record.remote_rate / limit, "%", minimum=self.share_goal)
        yield Figure("duplicate results", record.status["duplicate_count"])
        yield from report_resources(record)
        level = 0 if not is_compressible else 9 if self.workload.kind in ("depth", "mixed") else 3
        candidates = [
            PeerSettings("tcp", 1, 2, zstd_level=level),
            PeerSettings("tcp", 1, 1, zstd_level=level),
            PeerSettings("tcp", 1, 3, zstd_level=level),
            PeerSettings("mpi", 1, 2, zstd_level=level),
            PeerSettings("mpi", 1, 1, zstd_level=level),
            PeerSettings("dask", 2, 3, zstd_level=level),
            PeerSettings("dask", 2, 2, 4, level),
            PeerSettings("workqueue", 2, 2, 4, level),
        ]
        yield from compare_with_peers(record, options, candidates, True, self.peer_ratio_goal)


INCOMPRESSIBLE = LinkBoundScenario(Workload("random", 30_000, 0.25, 0.2, size=20_000), share_goal=97)


def make_fast_link_scenario(megabits_per_second: float, goal: float | None) -> Scenario:
    def run_fast_link(options: Options) -> Iterator[Figure]:
        links = Links(megabits_per_second)
        sites = (Site("x86", 0), Site("legacy", 32))
        job = Job(Workload("depth", 150_000), sites, links, 60, is_spool_in_memory=True)
        job = job.scale_length(options.scale)
        # A slow link shows the ratio that the codec reaches when it is not the bottleneck.
        reference = run_metacomm(replace(job, links=Links(10)).scale_length(0.08), options)
        limit = links.bytes_per_second * reference.remote_count / reference.inbound_bytes
        record = run_metacomm(job, options)
        rate = record.compute_steady_rate(["legacy"])
        result_size = describe_workload(job, options).result_size
        yield Figure("steady remote rate", rate, "results/s")
        yield Figure(
            "result bytes per link byte", result_size * record.remote_count / record.inbound_bytes, "x"
        )
        yield Figure("limit at the ratio of a slow link", limit, "results/s")
        yield Figure(SHARE_OF_LIMIT, 100 * rate / limit, "%", minimum=goal)
        yield from report_resources(record)

    run_fast_link.__doc__ = f"Depth grids from one site over an emulated link of {megabits_per_second} Mb/s."
    return run_fast_link


def run_packet_loss(options: Options) -> Iterator[Figure]:
    """Incompressible results with 1% packet loss, against the loss-free rate."""
    options = replace(options, should_emulate_links=False)
    loss_free_rate = run_metacomm(INCOMPRESSIBLE.make_job(options), options).remote_rate
    yield Figure("remote rate without loss", loss_free_rate, "results/s")
    for name, algorithm, goal in (
        (SHARE_OF_LIMIT, "cubic", 90),
        ("share with cubic alone", "lock cubic", None),
    ):
        job = INCOMPRESSIBLE.make_job(
            options, replace(PACKET_LINKS, loss_percent=1, congestion_control=algorithm)
        )
        yield Figure(name, 100 * run_metacomm(job, options).remote_rate / loss_free_rate, "%", minimum=goal)


def run_against_compute_limit(
    job: Job, options: Options, goal: float, candidates: list[PeerSettings]
) -> Iterator[Figure]:
    job = job.scale_length(options.scale)
    record = run_metacomm(job, options)
    yield from report_rates(record)
    yield from report_share(record, compute_ideal_makespan(job, describe_workload(job, options)), goal)
    yield Figure("duplicate results", record.status["duplicate_count"])
    yield from report_resources(record)
    yield from compare_with_peers(record, options, candidates)


def run_tiny_units(options: Options) -> Iterator[Figure]:
    """Units of 5 ms with 16-byte results, for a minute."""
    job = Job(Workload("random", 7_680_000, 0.005, size=16), links=PACKET_LINKS)
    candidates = [PeerSettings(peer, 2, 3, batch) for peer in ("tcp", "mpi") for batch in (32, 64)]
    candidates += [PeerSettings("dask", 3, 3, 200), PeerSettings("workqueue", 2, 2, 400)]
    return run_against_compute_limit(job, options, 95, candidates)


def run_small_results(options: Options) -> Iterator[Figure]:
    """The link bytes of 8-byte results, in batches of one or two."""
    for unit_seconds, goal in ((0.1, 30), (0.3, None), (2, None)):
        job = Job(Workload("random", round(640 * 30 / unit_seconds), unit_seconds, 0.2), expected_seconds=30)
        record = run_metacomm(job.scale_length(options.scale), options)
        size = record.inbound_bytes / record.remote_count
        yield Figure(f"IP bytes toward the master, units of {unit_seconds} s", size, "B/result", maximum=goal)


def run_short_rounds(options: Options) -> Iterator[Figure]:
    """100 rounds at one site, each with one unit of 0.3 s for every worker."""
    round_count, unit_seconds = max(1, round(100 * options.scale)), 0.3
    for worker_count in (64, 640):
        workload = Workload("random", round_count * worker_count, unit_seconds, round_size=worker_count)
        record = run_metacomm(Job(workload, (Site("x86", worker_count),), None), options)
        share = round_count * unit_seconds / record.makespan
        yield Figure(f"{SHARE_OF_LIMIT}, {worker_count} workers", 100 * share, "%", minimum=90)


def run_flapping_link(options: Options) -> Iterator[Figure]:
    """Incompressible results fill a link that is cut every few seconds, for 40 s."""
    size = 20_000
    results_per_second = Links().bytes_per_second * GOODPUT_FRACTION / size
    for up_seconds, down_seconds in ((1, 0.5), (2, 2), (5, 5)):
        period = up_seconds + down_seconds
        count = max(3, round(40 * options.scale / period))
        cuts: Fault = {"at": "8s", "action": "cut", "site": "legacy", "duration": f"{down_seconds}s"}
        cuts |= {"repeat": count, "interval": f"{period}s"}
        workload = Workload("random", round(results_per_second * (12 + count * up_seconds)), 0.1, 0.2, size)
        record = run_metacomm(Job(workload, (Site("x86", 0), Site("legacy", 32)), faults=(cuts,)), options)
        first, *_, last = (record.get_progress_at(event["time"]) for event in record.find_events("heal"))
        share = (last.saved_count - first.saved_count) / ((count - 1) * up_seconds * results_per_second)
        name = f"share of the uptime, {up_seconds} s up and {down_seconds} s down"
        yield Figure(name, 100 * share, "%", minimum=90)


def run_heavy_tail(options: Options) -> Iterator[Figure]:
    """1% of the units take 30 times the median of 0.2 s; legacy is 2 and arm 1.4 times slower."""
    workload = Workload("random", 200_000, 0.2, 0.2, size=2000, tail_fraction=0.01, tail_factor=30)
    job = Job(workload, set_slowdowns(1, 2, 1.4), PACKET_LINKS, expected_seconds=120)
    candidates = [PeerSettings(peer, 1, prefetch) for peer in ("tcp", "mpi") for prefetch in (3, 2, 1)]
    candidates += [PeerSettings("dask", 3, 4), PeerSettings("workqueue", 2, 2, 4)]
    return run_against_compute_limit(job, options, 90, candidates)


def run_dispatch(options: Options) -> Iterator[Figure]:
    """One site, 24 workers, empty units with 8-byte results."""
    job = Job(Workload("random", 200_000_000), (Site("x86", 24),), None, 30).scale_length(options.scale)
    record = run_metacomm(job, options)
    yield from report_rates(record)
    yield Figure("durable units per second", record.rate, "results/s", minimum=2e6)
    yield from report_resources(record)
    if "tcp" in options.peers:
        unbatched_rate = run_peer(job.scale_length(0.01), PeerSettings("tcp", 4), options).rate
        yield Figure("tcp without batching (prefetch 4)", unbatched_rate, "results/s")
        yield Figure("ratio to tcp without batching", record.rate / unbatched_rate, "x", minimum=10)
    candidates = [PeerSettings(peer, 4, 4, 1024) for peer in ("tcp", "mpi")]
    yield from compare_with_peers(record, options, candidates)


def make_ingest_scenario(result_size: int, worker_count: int) -> Scenario:
    def run_ingest(options: Options) -> Iterator[Figure]:
        workload = Workload("random", 12_000_000_000 // result_size, size=result_size)
        job = Job(workload, (Site("x86", worker_count),), None, 30).scale_length(options.scale)
        # A disk may absorb a smaller volume faster than it sustains.
        probe_size = job.workload.units * result_size
        disk_rates = [measure_disk_rate(options.scratch_directory, probe_size)]
        record = run_metacomm(job, options)
        disk_rates.append(measure_disk_rate(options.scratch_directory, probe_size))
        disk_rate = max(disk_rates)
        yield from report_rates(record)
        yield Figure("ingest", record.rate * result_size / 1e6, "MB/s")
        yield Figure("synced sequential rate of the disk", disk_rate / 1e6, "MB/s")
        yield Figure("slower probe of the disk", min(disk_rates) / 1e6, "MB/s")
        yield Figure(SHARE_OF_LIMIT, 100 * record.rate * result_size / disk_rate, "%", minimum=80)
        # A worker must hold its own result, so the memory goal applies only to small ones.
        yield from (
            figure for figure in report_resources(record) if result_size < 1e6 or "worker" not in figure.name
        )

    run_ingest.__doc__ = f"One site, {worker_count} workers, 12 GB in results of {result_size:,} bytes."
    return run_ingest


def run_gateway_throughput(options: Options) -> Iterator[Figure]:
    """300 remote workers behind one gateway, then two; unshaped links, compressible results."""
    rates = []
    for gateway_count in (1, 2):
        sites = (
            Site("x86", 0, gateway_count=gateway_count),
            Site("legacy", 300, gateway_count=gateway_count),
        )
        job = Job(Workload("noisy", 400_000 * gateway_count), sites, None, 40, is_spool_in_memory=True)
        record = run_metacomm(job.scale_length(options.scale), options)
        rates.append(record.rate * 20_000 * 8 / 1e9)
        yield Figure(
            f"{gateway_count} gateway(s)", rates[-1], "Gb/s", minimum=5 if gateway_count == 1 else None
        )
    yield Figure("two gateways against one", rates[1] / rates[0], "x", minimum=1.8)
    yield from report_resources(record)


THROUGHPUT_SCENARIOS: dict[str, Scenario] = {
    "main": run_main_job,
    "compute": run_compute_bound,
    "link-hydrograph32": LinkBoundScenario(Workload("hydrograph32", 50_000, 0.1, 0.2), 2).run_scenario,
    "link-hydrograph64": LinkBoundScenario(Workload("hydrograph64", 30_000, 0.2, 0.2), 1.5).run_scenario,
    "link-depth": LinkBoundScenario(Workload("depth", 160_000, 0.05, 0.2), 2).run_scenario,
    "link-mixed": LinkBoundScenario(Workload("mixed", 70_000, 0.1, 0.2), 2).run_scenario,
    "link-random": INCOMPRESSIBLE.run_scenario,
    "link-depth-100": make_fast_link_scenario(100, 85),
    "link-depth-1000": make_fast_link_scenario(1000, None),
    "link-loss": run_packet_loss,
    "link-flapping": run_flapping_link,
    "small-results": run_small_results,
    "short-rounds": run_short_rounds,
    "tiny": run_tiny_units,
    "heavy-tail": run_heavy_tail,
    "dispatch": run_dispatch,
    "ingest-20kb": make_ingest_scenario(20_000, 16),
    "ingest-100mb": make_ingest_scenario(100_000_000, 8),
    "gateway": run_gateway_throughput,
}
