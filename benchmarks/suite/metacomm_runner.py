"""Runs a job with `metacomm run`, and verifies every result."""

import contextlib
import itertools
import json
import signal
import subprocess
import time
from pathlib import Path
from typing import Any

from .execution_trace import read_executions
from .job import Job, Options
from .packet_network import ADDRESSES, PacketNetwork
from .record import BenchmarkError, Progress, ResourceUsage, RunRecord
from .run_directory import create_run_directory, run_verifier

POLL_INTERVAL_SECONDS = 0.1
WORKER_USAGE_INTERVAL_SECONDS = 1
SAMPLED_WORKER_COUNT = 32
REPORT_INTERVAL_SECONDS = 60
CLOCK_TICKS_PER_SECOND = 100


def format_table(header: str, values: dict[str, Any]) -> str:
    lines = [f"{key} = {json.dumps(value)}\n" for key, value in values.items() if value not in ("", [])]
    return header + "\n" + "".join(lines)


def format_configuration(job: Job, network: PacketNetwork | None) -> str:
    has_slowdown = any(site.slowdown != 1 for site in job.sites)
    declaration = {"live_variables": ["WORKLOAD_SLOWDOWN"]} if has_slowdown else {}
    tables = [format_table("", {"master_site": job.sites[0].name} | declaration | job.settings)]
    for site in job.sites:
        prefix = network.get_command_prefix(site.name) if network else []
        prefix += ["env", f"WORKLOAD_SLOWDOWN={site.slowdown}"] if site.slowdown != 1 else []
        values = {"name": site.name, "workers": site.worker_count, "gateways": site.gateway_count}
        values |= {
            "abi": site.abi,
            "command_prefix": prefix,
            "address": ADDRESSES[site.name] if network else "",
        }
        tables.append(format_table("[[site]]", values))
    if job.links is not None and network is None:
        for first, second in itertools.combinations(job.sites, 2):
            shape = {
                "sites": [first.name, second.name],
                "emulate.bandwidth": f"{job.links.megabits_per_second}Mbit/s",
                "emulate.delay": f"{job.links.delay_milliseconds}ms",
                "emulate.queue": f"{job.links.queue_milliseconds}ms",
            }
            tables.append(format_table("[[link]]", shape))
    return "\n".join(tables)


def format_program(job: Job, options: Options, trace_path: Path | None) -> list[str]:
    workload = job.workload
    if not job.is_flood_example:
        return [
            str(options.get_program("ensemble_workload")),
            workload.format_specification(options, trace_path),
        ]
    values: dict[str, object] = {
        "members": workload.units,
        "unit-seconds": workload.seconds,
        "unit-sigma": workload.sigma,
    }
    values |= {
        "seed": options.seed,
        "rainfall-sigma": options.rainfall_sigma,
        "forcing": options.forcing_path,
    }
    arguments = (values | {"trace": trace_path}).items()
    program = str(options.get_program("flood_ensemble"))
    return [program, *(f"--{name}={value}" for name, value in arguments if value is not None)]


def read_json(path: Path) -> dict[str, Any]:
    try:
        return dict(json.loads(path.read_text()))
    except (OSError, ValueError):
        return {}


def read_machine_cpu_seconds() -> float:
    user, nice, system, _, _, interrupts, soft_interrupts = map(
        int, Path("/proc/stat").read_text().split()[1:8]
    )
    return (user + nice + system + interrupts + soft_interrupts) / CLOCK_TICKS_PER_SECOND


class RunMonitor:
    """Fills a RunRecord from the files of a running job, and applies the job's cut."""

    def __init__(
        self, record: RunRecord, options: Options, output: Path, network: PacketNetwork | None
    ) -> None:
        self._record = record
        self._options = options
        self._output = output
        self._network = network
        self._usage: dict[tuple[str, int], ResourceUsage] = {}
        self._start_cpu_seconds = read_machine_cpu_seconds()
        self._next_worker_usage_time = 0.0
        self._services: list[dict[str, Any]] = []  # The processes that are no workers.
        self._next_report_time = record.launch_time + REPORT_INTERVAL_SECONDS
        cut = record.job.cut
        self._cut_actions = (
            [
                ("cut", cut.site, cut.start_seconds),
                ("heal", cut.site, cut.start_seconds + cut.duration_seconds),
            ]
            if cut
            else []
        )

    def poll_run(self) -> None:
        now = time.time()
        if self._cut_actions and now >= self._record.launch_time + self._cut_actions[0][2]:
            self._apply_cut_action(*self._cut_actions.pop(0)[:2])
        self._sample_progress()
        if now >= self._next_worker_usage_time:
            self._next_worker_usage_time = now + WORKER_USAGE_INTERVAL_SECONDS
            processes = self.list_processes()
            workers = [process for process in processes if process["role"] == "worker"]
            self._services = [process for process in processes if process["role"] != "worker"]
            self._sample_usage(workers[:: 1 + len(workers) // SAMPLED_WORKER_COUNT])
        # The time after a process's last sample is not counted, and a run may take only a few seconds.
        self._sample_usage(self._services)
        if now >= self._next_report_time and self._record.progress:
            self._next_report_time += REPORT_INTERVAL_SECONDS
            saved_count = self._record.progress[-1].saved_count
            print(f"  ... {saved_count:,} saved after {now - self._record.launch_time:.0f} s", flush=True)

    def finish_record(self) -> None:
        record = self._record
        record.exit_time = time.time()
        record.machine_cpu_seconds = read_machine_cpu_seconds() - self._start_cpu_seconds
        self._sample_progress()
        for (role, _), usage in self._usage.items():
            total = record.usage.setdefault(role, ResourceUsage())
            total.cpu_seconds += usage.cpu_seconds
            total.peak_megabytes = max(total.peak_megabytes, usage.peak_megabytes)
            total.private_megabytes = max(total.private_megabytes, usage.private_megabytes)
        if self._network:
            record.link_bytes = self._network.read_link_bytes()
        for link in read_json(self._output / "testbed/status.json").get("links", []):
            record.link_bytes[link["source"], link["destination"]] = link["wire_bytes"]
        if record.job.faults:
            record.events += map(json.loads, (self._output / "testbed/events.jsonl").read_text().splitlines())

    def read_master_status(self) -> dict[str, Any]:
        return read_json(self._output / "master_status.json")

    def list_processes(self) -> list[dict[str, Any]]:
        return list(read_json(self._output / "processes.json").get("processes", []))

    def _apply_cut_action(self, action: str, site: str) -> None:
        if self._network:
            self._network.run_script(action, site)
        else:
            metacomm = self._options.get_program("metacomm")
            subprocess.run([metacomm, "testbed", action, self._output, site], check=True)
        self._record.events.append({"action": action, "site": site, "time": time.time()})

    def _sample_progress(self) -> None:
        record = self._record
        status = self.read_master_status()
        if not status.get("first_saved_at"):
            return
        if status["first_saved_at"] not in record.first_saved_times:
            record.first_saved_times.append(status["first_saved_at"])
        if not record.progress or record.progress[-1].saved_count != status["saved_count"]:
            site_counts = {site["name"]: site["saved_count"] for site in status["sites"]}
            record.progress.append(Progress(status["last_saved_at"], status["saved_count"], site_counts))

    def _sample_usage(self, processes: list[dict[str, Any]]) -> None:
        for process in processes:
            with contextlib.suppress(OSError, IndexError):
                directory = Path(f"/proc/{process['pid']}")
                ticks = (directory / "stat").read_text().rpartition(")")[2].split()[11:13]
                status = (directory / "status").read_text()
                peak_size, file_size = (
                    int(status.split(key)[1].split()[0]) * 1024 / 1e6 for key in ("VmHWM:", "RssFile:")
                )
                self._usage[process["role"], process["incarnation"]] = ResourceUsage(
                    sum(map(int, ticks)) / CLOCK_TICKS_PER_SECOND, peak_size, peak_size - file_size
                )


def supervise_run(
    job: Job, options: Options, directory: Path, program: list[str], network: PacketNetwork | None
) -> RunRecord:
    output = directory / "output"
    (directory / "job.toml").write_text(format_configuration(job, network))
    command = [options.get_program("metacomm"), "run", "--config", directory / "job.toml", "--output", output]
    if job.faults:
        tables = [
            format_table("", {"seed": options.seed}),
            *(format_table("[[fault]]", fault) for fault in job.faults),
        ]
        (directory / "faults.toml").write_text("\n".join(tables))
        command += ["--faults", directory / "faults.toml"]
    record = RunRecord(job, launch_time=time.time())
    monitor = RunMonitor(record, options, output, network)
    log_path = directory / "launcher.log"
    with log_path.open("w") as log:
        launcher = subprocess.Popen(
            [*map(str, command), "--", *program], stdin=subprocess.DEVNULL, stdout=log, stderr=log
        )
    try:
        while launcher.poll() is None:
            if time.time() > record.launch_time + job.timeout_seconds:
                saved_count = record.progress[-1].saved_count if record.progress else 0
                raise BenchmarkError(
                    f"{saved_count} of {job.workload.units} saved in {job.timeout_seconds:.0f} s"
                )
            monitor.poll_run()
            time.sleep(POLL_INTERVAL_SECONDS)
    finally:
        launcher.send_signal(signal.SIGINT)
        launcher.wait()
    if launcher.returncode != 0:
        raise BenchmarkError(
            f"metacomm run exited with status {launcher.returncode}:\n{log_path.read_text()[-2000:]}"
        )
    monitor.finish_record()
    return record


def run_metacomm(job: Job, options: Options) -> RunRecord:
    metacomm = options.get_program("metacomm")
    with contextlib.ExitStack() as stack:
        directory = stack.enter_context(create_run_directory(options, "metacomm"))
        if job.is_spool_in_memory:
            (directory / "output").mkdir()
            spool_directory = stack.enter_context(create_run_directory(options, "spool", True))
            (directory / "output/gateways").symlink_to(spool_directory)
        # In memory, so that appends never wait for the syncs of the result log.
        trace_path = (
            stack.enter_context(create_run_directory(options, "trace", True)) if job.is_traced else None
        )
        with contextlib.ExitStack() as network_stack:
            network = None
            if job.links and job.links.is_packet_level and not options.should_emulate_links:
                network = network_stack.enter_context(PacketNetwork(job.links, options))
            record = supervise_run(job, options, directory, format_program(job, options, trace_path), network)
        output = directory / "output"
        record.status = json.loads(subprocess.check_output([metacomm, "status", output, "--json"]))
        run_verifier([metacomm, "verify", output])
        run_verifier(
            [*format_program(job, options, None), f"--verify={output}" if job.is_flood_example else output]
        )
        if trace_path:
            record.executions = read_executions(trace_path)
    return record
