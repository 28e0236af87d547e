"""Figures that several scenarios report."""

from collections.abc import Callable, Iterator, Sequence

from .execution_trace import compute_reissue_delays
from .job import Options
from .peer_runner import PeerSettings, run_peer
from .record import Figure, RunRecord

Scenario = Callable[[Options], Iterator[Figure]]

# These names also select the bars of the plot.
SHARE_OF_LIMIT = "share of the limit"
RATIO_TO_PEER = "ratio to the best peer"


def report_rates(record: RunRecord) -> Iterator[Figure]:
    yield Figure("launch to last saved result", record.makespan, "s")
    if record.exit_time is not None:
        yield Figure("launch to exit", record.exit_time - record.launch_time, "s")
    yield Figure("launch to first saved result", record.first_saved_times[0] - record.launch_time, "s")
    yield Figure("rate", record.rate, "results/s")
    yield Figure("steady rate (20% to 80% of the run)", record.compute_steady_rate(), "results/s")


def report_share(record: RunRecord, ideal_makespan: float, goal: float | None) -> Iterator[Figure]:
    yield Figure("limit", record.job.workload.units / ideal_makespan, "results/s")
    yield Figure(SHARE_OF_LIMIT, 100 * ideal_makespan / record.makespan, "%", minimum=goal)


def report_resources(record: RunRecord) -> Iterator[Figure]:
    unit_count = record.job.workload.units
    for role, limit in (("worker", 8), ("gateway", 512), ("master", round(64 + 16 * unit_count / 1e6))):
        if role in record.usage:
            yield Figure(f"peak memory of a {role}", record.usage[role].peak_megabytes, "MB", maximum=limit)
    if "worker" in record.usage:
        yield Figure("private memory of a worker", record.usage["worker"].private_megabytes, "MB")
    for role in ("gateway", "master"):
        if role in record.usage:
            yield Figure(f"{role} CPU per unit", 1e6 * record.usage[role].cpu_seconds / unit_count, "us")
    if record.machine_cpu_seconds is not None:
        yield Figure("CPU of the whole machine per unit", 1e6 * record.machine_cpu_seconds / unit_count, "us")


def report_executions(record: RunRecord, maximum: float | None = None) -> Iterator[Figure]:
    yield Figure("executions per unit", len(record.executions) / record.job.workload.units, maximum=maximum)


def report_reissue_delay(
    record: RunRecord, action: str, maximum: float | None = None, name: str = "worst re-issue delay"
) -> Iterator[Figure]:
    """The delay runs from the signal to the start of the interrupted unit on another worker."""
    faults = [(event["pid"], event["time"]) for event in record.find_events(action, "worker")]
    delays = compute_reissue_delays(record.executions, faults)
    yield Figure("workers signalled while running a unit", len(delays))
    yield Figure(name, 1000 * max(delays, default=float("nan")), "ms", maximum=maximum)


def compare_with_peers(
    record: RunRecord,
    options: Options,
    candidates: Sequence[PeerSettings],
    is_remote_only: bool = False,
    goal: float | None = None,
) -> Iterator[Figure]:
    """`candidates` lists each peer's best known settings first; the others run only when tuning."""
    job = record.job
    counted_sites = [site.name for site in job.sites[1:]] if is_remote_only else None
    rates = []
    for peer in options.peers:
        peer_candidates = [settings for settings in candidates if settings.peer == peer]
        for settings in peer_candidates if options.should_tune_peers else peer_candidates[:1]:
            peer_record = run_peer(job, settings, options)
            is_complete = peer_record.progress[-1].saved_count == job.workload.units
            rates.append(peer_record.remote_rate if is_remote_only else peer_record.rate)
            yield Figure(
                settings.format_label() + ("" if is_complete else ", unfinished"), rates[-1], "results/s"
            )
            yield Figure(
                f"  steady rate of {peer}", peer_record.compute_steady_rate(counted_sites), "results/s"
            )
    if rates:
        rate = record.remote_rate if is_remote_only else record.rate
        yield Figure(RATIO_TO_PEER, rate / max(rates), "x", minimum=goal)
