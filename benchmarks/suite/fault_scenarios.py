"""What each fault costs, with 640 workers on the lab's links."""

from collections.abc import Iterator
from dataclasses import replace

from .common_figures import Scenario, report_executions, report_reissue_delay, report_resources
from .execution_trace import compute_busy_seconds
from .job import Fault, Job, Links, Options, Site, SiteCut, Workload
from .metacomm_runner import run_metacomm
from .record import BenchmarkError, Figure, RunRecord

SHORT_TIMEOUT: dict[str, str | int] = {"reissue_timeout": "2s"}


def make_fault_job(seconds: float, *faults: Fault, result_size: int = 2000) -> Job:
    """Units of about 1 s. Results of 2,000 bytes leave the links mostly idle; 20,000 bytes saturate them."""
    workload = Workload("random", round(640 * seconds), 1, 0.2, size=result_size)
    return Job(
        workload, expected_seconds=seconds * max(1, result_size / 10_000), faults=faults, is_traced=True
    )


def make_worker_faults(action: str, **values: str) -> Fault:
    return {"at": "6s", "action": action, "role": "worker", "repeat": 30, "interval": "0.33s", **values}


def run_worker_kills(options: Options) -> Iterator[Figure]:
    """30 workers are killed: on idle links, during a cut of their site, and behind a full link."""
    kills = make_worker_faults("kill", site="legacy")
    jobs = {
        "idle links": make_fault_job(25, kills),
        "during a cut": make_fault_job(
            30, kills, {"at": "5s", "action": "cut", "site": "legacy", "duration": "13s"}
        ),
        "behind a full link": make_fault_job(20, kills, result_size=20_000),
    }
    for name, job in jobs.items():
        yield from report_reissue_delay(
            run_metacomm(job, options), "kill", 100, f"worst re-issue delay, {name}"
        )


def run_worker_freezes(options: Options) -> Iterator[Figure]:
    """30 workers are stopped for 6 s each, with reissue_timeout = 2 s."""
    job = replace(make_fault_job(30, make_worker_faults("pause", duration="6s")), settings=SHORT_TIMEOUT)
    record = run_metacomm(job, options)
    yield from report_reissue_delay(record, "pause", 2000)
    yield Figure("deaths beyond the stopped workers", record.status["worker_death_count"] - 30, maximum=0)


def run_false_deaths(options: Options) -> Iterator[Figure]:
    """With reissue_timeout = 2 s: 120 s of link backlog, a tenfold delay, and pauses of ten timeouts."""
    pause: Fault = {"at": "6s", "action": "pause", "duration": "20s"}
    shape: Fault = {"at": "6s", "action": "shape", "site": "legacy"}
    # In 24 s the site computes 14 MB, which at 1 Mb/s is 120 s of backlog; the FIFO can hold all of it.
    backlog = make_fault_job(85, shape | {"bandwidth": "1Mbit/s", "duration": "120s"})
    jobs = {
        "backlog": replace(backlog, links=Links(queue_milliseconds=120_000), expected_seconds=200),
        "tenfold delay": make_fault_job(40, shape | {"delay": "800ms", "duration": "20s"}),
        "one gateway paused": make_fault_job(40, pause | {"role": "gateway", "site": "legacy", "index": 0}),
        "both gateways paused": make_fault_job(
            40, pause | {"role": "gateway", "site": "legacy", "count": "all"}
        ),
        "master paused": make_fault_job(40, pause | {"role": "master"}),
    }
    for name, job in jobs.items():
        record = run_metacomm(replace(job, settings=SHORT_TIMEOUT), options)
        yield Figure(f"false deaths, {name}", record.status["worker_death_count"], maximum=0)
        yield from (
            replace(figure, name=f"{figure.name}, {name}") for figure in report_executions(record, 1.01)
        )


def run_long_cut(options: Options) -> Iterator[Figure]:
    """The legacy site is cut for ten minutes, on the packet-level link, where TCP backs off."""
    cut = SiteCut("legacy", 30, 600 * options.scale)
    # The job outlasts the cut by enough to transmit the backlog, so the site has a reason to keep computing.
    seconds = cut.start_seconds + 1.3 * cut.duration_seconds + 20
    workload = Workload("mixed", round(320 * seconds), 2, 0.2)
    job = Job(workload, links=Links(is_packet_level=True), expected_seconds=seconds, cut=cut, is_traced=True)
    record = run_metacomm(job, options)
    cut_time, heal_time = (record.find_events(action)[0]["time"] for action in ("cut", "heal"))
    busy_seconds = compute_busy_seconds(record.executions, cut_time, heal_time, "legacy")
    yield Figure(
        "busy share of the cut site", 100 * busy_seconds / 300 / (heal_time - cut_time), "%", minimum=99
    )
    other_rate = record.compute_rate(cut_time, heal_time, ["x86", "arm"])
    yield Figure("rate of the other sites against their limit", 100 * other_rate / 170, "%", minimum=98)
    count_at_heal = record.get_progress_at(heal_time).site_counts["legacy"]
    flow_times = (entry.time for entry in record.progress if entry.site_counts["legacy"] > count_at_heal)
    yield Figure("heal to its next saved result", next(flow_times, float("inf")) - heal_time, "s", maximum=2)
    yield from report_executions(record, 1.01)
    yield from report_resources(record)


def run_slow_paths(options: Options) -> Iterator[Figure]:
    """In turn, for 40 s each: legacy's links at 5% of their rate, a stall of the log, a result of 200 MB."""
    fault_seconds, rate = 40, 320
    # A site computes only as far ahead as its path can deliver before the job ends, so the job is long.
    workload = Workload("mixed", round(rate * 480 * options.scale), 2, 0.2, stall_unit=rate * 80)
    workload = replace(workload, stall_seconds=fault_seconds, large_unit=rate * 160, large_size=200_000_000)
    shape: Fault = {"at": "15s", "action": "shape", "site": "legacy", "bandwidth": "1Mbit/s"}
    # Without workers at the master's site, the large result crosses a link.
    sites = (Site("x86", 0), Site("legacy", 300, "ppc32"), Site("arm", 340, "aarch64"))
    faults = (shape | {"duration": f"{fault_seconds}s"},)
    job = Job(workload, sites, expected_seconds=workload.units / rate, faults=faults, is_traced=True)
    record = run_metacomm(job, options)
    executions = {execution.unit_id: execution for execution in reversed(record.executions)}
    large_execution = executions[workload.large_unit or 0]
    periods = {
        "slow link": (record.find_events("shape")[0]["time"], "legacy"),
        "stalled log": (executions[workload.stall_unit or 0].start_time + 2, "legacy"),
        "large result": (large_execution.start_time + 2, large_execution.site),
    }
    for name, (start_time, site) in periods.items():
        busy_seconds = compute_busy_seconds(record.executions, start_time, start_time + fault_seconds, site)
        capacity = fault_seconds * next(entry.worker_count for entry in sites if entry.name == site)
        yield Figure(f"busy share of the site, {name}", 100 * busy_seconds / capacity, "%", minimum=99)
    yield from report_executions(record, 1.01)


def get_master_restart(record: RunRecord) -> tuple[float, float]:
    """Returns the time of the last master kill, and of the next master's first saved result."""
    if len(record.first_saved_times) < 2:
        raise BenchmarkError("the run ended before the master's restart; raise --scale")
    return record.find_events("kill", "master")[-1]["time"], record.first_saved_times[-1]


def run_master_restart(options: Options) -> Iterator[Figure]:
    """The master is killed with 2 million results saved."""
    workload = Workload("random", 2_500_000, 0.025, size=16)
    job = Job(
        workload,
        expected_seconds=100,
        faults=({"at": "80%", "action": "kill", "role": "master"},),
        is_traced=True,
    )
    record = run_metacomm(job.scale_length(options.scale), options)
    kill_time, saved_time = get_master_restart(record)
    yield Figure("results saved at the kill", record.get_progress_at(kill_time).saved_count)
    yield Figure("kill to the first new saved result", saved_time - kill_time, "s", maximum=1)
    duration = saved_time + 1 - kill_time
    busy_seconds = compute_busy_seconds(record.executions, kill_time, kill_time + duration)
    earlier_seconds = compute_busy_seconds(record.executions, kill_time - duration, kill_time)
    yield Figure("busy share of the workers before the kill", 100 * earlier_seconds / 640 / duration, "%")
    yield Figure(
        "busy share from the kill to 1 s after that result",
        100 * busy_seconds / 640 / duration,
        "%",
        minimum=99,
    )
    yield from report_executions(record, 1.01)


def run_expired_allocations(options: Options) -> Iterator[Figure]:
    """All workers and gateways of the legacy site end six times: by SIGTERM and by SIGKILL in turn."""
    faults: list[Fault] = [
        {
            "at": start,
            "action": action,
            "role": role,
            "site": "legacy",
            "count": "all",
            "repeat": 3,
            "interval": "16s",
        }
        for start, action in (("6s", "terminate"), ("14s", "kill"))
        for role in ("worker", "gateway")
    ]
    record = run_metacomm(make_fault_job(50, *faults), options)
    ended_count = len(record.find_events("terminate", "worker") + record.find_events("kill", "worker"))
    yield Figure("workers ended", ended_count, minimum=6 * 300)
    yield Figure("failed units", record.status["failed_count"], maximum=0)
    yield Figure("launch to last saved result (ideal 50 s)", record.makespan, "s")
    yield from report_executions(record)


FAULT_SCENARIOS: dict[str, Scenario] = {
    "worker-kills": run_worker_kills,
    "worker-freezes": run_worker_freezes,
    "false-deaths": run_false_deaths,
    "long-cut": run_long_cut,
    "slow-paths": run_slow_paths,
    "master-restart": run_master_restart,
    "expired-allocations": run_expired_allocations,
}
