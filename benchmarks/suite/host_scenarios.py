"""Hosts of 32 workers, each under an agent of its own, on this machine."""

import contextlib
import json
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass, replace
from pathlib import Path

from .common_figures import Scenario
from .job import LAB_SITES, Fault, Job, Options, Site, Workload
from .metacomm_runner import (
    CLOCK_TICKS_PER_SECOND,
    format_configuration,
    format_program,
    format_table,
    read_json,
)
from .record import BenchmarkError, Figure
from .run_directory import create_run_directory, run_verifier
from .trace_figures import Period, print_timeline, report_trace

WORKERS_PER_HOST = 32
# The results per second of the lab's 20,480 workers with members of 20 s. They nearly fill legacy's link.
PEAK_RESULT_RATE = 1024
FAULT_SECONDS = 15
FAULT_INTERVAL_SECONDS = 35
# Gateway 0 is the first dispatcher, and gateway 1 succeeds it.
PEAK_FAULTS: dict[str, Fault] = {
    "dispatcher paused": {
        "action": "pause",
        "index": 0,
        "duration": f"{FAULT_SECONDS}s",
        "role": "gateway",
        "site": "legacy",
    },
    "dispatcher killed": {"action": "kill", "index": 1, "role": "gateway", "site": "legacy"},
    "ingress gateway killed": {"action": "kill", "role": "gateway", "site": "x86", "index": 0},
    "master killed": {"action": "kill", "role": "master"},
    "site cut": {"action": "cut", "site": "legacy", "duration": f"{FAULT_SECONDS}s"},
}


@dataclass
class HostJob:
    output: Path
    trace_directory: Path
    launcher: subprocess.Popen[bytes]
    launch_time: float


@contextlib.contextmanager
def start_hosts(job: Job, options: Options) -> Iterator[HostJob]:
    """`metacomm run` starts the master and the gateways, and one `metacomm worker` each host."""
    metacomm = str(options.get_program("metacomm"))
    with contextlib.ExitStack() as stack:
        directory = stack.enter_context(create_run_directory(options, "hosts"))
        trace_directory = stack.enter_context(create_run_directory(options, "trace", True))
        log = stack.enter_context((directory / "launcher.log").open("w"))
        output = directory / "output"

        def start_command(*arguments: object) -> subprocess.Popen[bytes]:
            command = [metacomm, *map(str, arguments), "--", *format_program(job, options, trace_directory)]
            process = subprocess.Popen(
                command, cwd=directory, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )
            return stack.enter_context(process)

        empty_sites = tuple(replace(site, worker_count=0) for site in job.sites)
        (directory / "job.toml").write_text(format_configuration(replace(job, sites=empty_sites), None))
        (directory / "faults.toml").write_text(
            "\n".join(format_table("[[fault]]", item) for item in job.faults)
        )
        launch_time = time.time()
        fault_options = ["--faults", "faults.toml"] if job.faults else []
        launcher = start_command("run", "--config", "job.toml", "--output", output, *fault_options)
        while launcher.poll() is None and not (output / "master_status.json").exists():
            time.sleep(0.05)
        hosts = [
            start_command(
                *("worker", "--job", output, "--site", site.name, "--count", WORKERS_PER_HOST),
                *("--host", f"{site.name}{index}"),
            )
            for site in job.sites
            for index in range(site.worker_count // WORKERS_PER_HOST)
        ]
        try:
            yield HostJob(output, trace_directory, launcher, launch_time)
        finally:
            subprocess.run([metacomm, "cancel", output], check=False, capture_output=True)
            for process in hosts:
                process.terminate()


def read_processor_seconds(pid: int) -> float:
    ticks = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
    return sum(map(int, ticks)) / CLOCK_TICKS_PER_SECOND


def run_idle_hosts(options: Options) -> Iterator[Figure]:
    """A gateway's processor time with 150 hosts of 32 workers, all in units of ten minutes."""
    worker_count = (options.worker_limit or 4800) // WORKERS_PER_HOST * WORKERS_PER_HOST
    job = Job(Workload("random", worker_count, 600), (Site("x86", 0), Site("legacy", worker_count)))
    with start_hosts(job, options) as run:
        while sum(path.stat().st_size > 0 for path in run.trace_directory.iterdir()) < worker_count:
            if time.time() > run.launch_time + job.timeout_seconds:
                raise BenchmarkError(f"not all {worker_count} workers compute after {job.timeout_seconds} s")
            time.sleep(0.5)
        yield Figure("launch until all workers compute", time.time() - run.launch_time, "s")
        time.sleep(5)
        processes = read_json(run.output / "processes.json")["processes"]
        pids = [item["pid"] for item in processes if item["role"] == "gateway" and item["site"] == "legacy"]
        measured_seconds = 20 * options.scale
        start_values = list(map(read_processor_seconds, pids))
        time.sleep(measured_seconds)
        for index, (pid, start_value) in enumerate(zip(pids, start_values, strict=True)):
            share = (read_processor_seconds(pid) - start_value) / measured_seconds
            yield Figure(f"share of a core, gateway {index}", 100 * share, "%", maximum=3)


def run_hosts_at_peak(options: Options) -> Iterator[Figure]:
    """1,024 flood results a second from hosts of 32 workers; gateway, master and link faults in turn."""
    worker_count = options.worker_limit or 2048
    sites = tuple(replace(site, worker_count=site.worker_count * worker_count // 640) for site in LAB_SITES)
    unit_seconds = (
        sum(site.worker_count // WORKERS_PER_HOST for site in sites) * WORKERS_PER_HOST / PEAK_RESULT_RATE
    )
    seconds = FAULT_INTERVAL_SECONDS * (len(PEAK_FAULTS) + 1.5)
    faults = tuple(
        fault | {"at": f"{FAULT_INTERVAL_SECONDS * (order + 1)}s"}
        for order, fault in enumerate(PEAK_FAULTS.values())
    )
    workload = Workload("mixed", round(PEAK_RESULT_RATE * seconds), unit_seconds, 0.2, traces_saves=1)
    job = Job(workload, sites, expected_seconds=seconds, faults=faults)
    with start_hosts(job, options) as run:
        if (exit_status := run.launcher.wait(job.timeout_seconds)) != 0:
            raise BenchmarkError(f"metacomm run exited with status {exit_status}")
        run_verifier([*format_program(job, options, None), run.output])
        events = map(json.loads, (run.output / "testbed/events.jsonl").read_text().splitlines())
        times = [event["time"] for event in events if event["action"] not in ("resume", "heal")]
        periods = [Period("no fault", times[0] - FAULT_SECONDS - 2, times[0] - 2)]
        periods += [
            Period(name, time - 2, time + 2 * FAULT_SECONDS)
            for name, time in zip(PEAK_FAULTS, times, strict=True)
        ]
        yield from report_trace(run.trace_directory, periods, run.launch_time)
        status = read_json(run.output / "master_status.json")
        yield Figure("duplicate results", status["duplicate_count"])
        yield Figure("false deaths", status["worker_death_count"], maximum=0)
        if options.should_keep_output:
            print_timeline(run.trace_directory, 5)


HOST_SCENARIOS: dict[str, Scenario] = {"hosts-idle": run_idle_hosts, "hosts-peak": run_hosts_at_peak}
