"""Runs a job with log replicas under one `metacomm node` per host, so that the master's host can be lost.

The hosts are addresses in the namespaces of the packet-level link. One replica is on disk. The other copies
of the log, a spare's among them, are in memory, so that the run needs the disk space of one.
"""

import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .execution_trace import read_executions
from .job import Job, Options
from .metacomm_runner import POLL_INTERVAL_SECONDS, RunMonitor, format_program, format_table, read_json
from .packet_network import ADDRESSES, PacketNetwork
from .record import BenchmarkError, RunRecord
from .run_directory import create_run_directory, run_verifier

MASTER_HOST = "127.0.0.2"
REPLICA_HOSTS = ["127.0.0.3", "127.0.0.4"]
HOST_VARIABLE = "BENCHMARK_HOST"


@dataclass(frozen=True, order=True)
class Kill:
    saved_fraction: float
    role: str  # A process's role, or "host" for the first master's host and its disk.
    site: str = ""  # Empty for any.


def format_configuration(job: Job) -> str:
    settings = {"master_host": MASTER_HOST, "replica_hosts": REPLICA_HOSTS} | job.settings
    sites = [
        {"name": site.name, "launcher": "manual", "workers": site.worker_count, "abi": site.abi}
        | {"hosts": [ADDRESSES[site.name]]}
        for site in job.sites
    ]
    return "\n".join([format_table("", settings), *(format_table("[[site]]", site) for site in sites)])


def read_environments(host_directories: list[Path]) -> dict[int, dict[str, str]]:
    """Returns the variables of those hosts' processes, by process id."""
    environments = {}
    for path in Path("/proc").glob("[0-9]*/environ"):
        with contextlib.suppress(OSError):
            entries = path.read_text(errors="replace").split("\0")
            variables = dict(entry.partition("=")[::2] for entry in entries)
            if Path(variables.get(HOST_VARIABLE, "")) in host_directories:
                environments[int(path.parent.name)] = variables
    return environments


class HostMonitor(RunMonitor):
    def __init__(
        self, record: RunRecord, options: Options, directories: list[Path], network: PacketNetwork
    ) -> None:
        super().__init__(record, options, directories[0], network)
        self._directories = directories

    def read_master_status(self) -> dict[str, Any]:
        paths = [path for parent in self._directories for path in parent.glob("holders/*/master_status.json")]
        statuses = map(read_json, [self._directories[0] / "master_status.json", *paths])
        return max(statuses, key=lambda status: status.get("last_saved_at") or 0)

    def list_processes(self) -> list[dict[str, Any]]:
        processes = []
        for pid, variables in read_environments(self._directories).items():
            if "/gateways/" in variables.get("METACOMM_DATA_DIRECTORY", ""):
                role = "gateway"
            elif "METACOMM_RANK" in variables:
                role = "master" if variables["METACOMM_RANK"] == "0" else "worker"
            else:
                continue
            processes.append(
                {"pid": pid, "incarnation": pid, "role": role, "site": variables["METACOMM_SITE"]}
            )
        return processes


def destroy_host(directory: Path) -> None:
    """Stops all processes before it kills any, so that none reacts."""
    while pids := read_environments([directory]):
        for signal_number in (signal.SIGSTOP, signal.SIGKILL):
            for pid in pids:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal_number)
    shutil.rmtree(directory)


class HostRun:
    def __init__(self, job: Job, options: Options, network: PacketNetwork, disk: Path, memory: Path) -> None:
        self._options = options
        self._network = network
        self._disk = disk
        self._random = random.Random(options.seed)
        self._sites = dict.fromkeys([MASTER_HOST, *REPLICA_HOSTS], job.sites[0].name)
        self._sites |= {ADDRESSES[site.name]: site.name for site in job.sites}
        self.directories = {
            host: (memory if host in (MASTER_HOST, REPLICA_HOSTS[1], ADDRESSES[job.sites[0].name]) else disk)
            / host
            for host in self._sites
        }
        self.record = RunRecord(job, launch_time=0)

    def run_job(self, program: list[str], kills: list[Kill]) -> None:
        record, job = self.record, self.record.job
        (self._disk / "job.toml").write_text(format_configuration(job))
        metacomm = self._options.get_program("metacomm")
        subprocess.run(
            [metacomm, "init", "--config", "job.toml", "--job", "job"],
            cwd=self._disk,
            check=True,
            capture_output=True,
        )
        record.launch_time = time.time()
        monitor = HostMonitor(record, self._options, list(self.directories.values()), self._network)
        nodes = {host: self._start_node(host, program) for host in self._sites}
        remaining_kills = sorted(kills)
        while any(node.poll() is None for node in nodes.values()):
            monitor.poll_run()
            saved_count = record.progress[-1].saved_count if record.progress else 0
            if time.time() > record.launch_time + job.timeout_seconds:
                raise BenchmarkError(
                    f"{saved_count} of {job.workload.units} saved in {job.timeout_seconds:.0f} s"
                )
            if remaining_kills and saved_count >= remaining_kills[0].saved_fraction * job.workload.units:
                kill = remaining_kills.pop(0)
                self._apply_kill(kill, monitor)
                if kill.role == "host":
                    nodes.pop(MASTER_HOST).wait()
            time.sleep(POLL_INTERVAL_SECONDS)
        if statuses := {host: node.returncode for host, node in nodes.items() if node.returncode != 0}:
            raise BenchmarkError(f"metacomm node exited with the statuses {statuses}")
        monitor.finish_record()

    def _start_node(self, host: str, program: list[str]) -> subprocess.Popen[bytes]:
        command = [
            *self._network.get_command_prefix(self._sites[host]),
            self._options.get_program("metacomm"),
        ]
        command += ["node", "--job", self._disk / "job", "--host", host, "--output", self.directories[host]]
        with (self._disk / f"{host}.log").open("w") as log:
            return subprocess.Popen(
                [*map(str, command), "--", *program],
                env=os.environ | {HOST_VARIABLE: str(self.directories[host])},
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )

    def _apply_kill(self, kill: Kill, monitor: RunMonitor) -> None:
        event = {"action": "kill", "role": kill.role, "time": time.time()}
        if kill.role == "host":
            destroy_host(self.directories[MASTER_HOST])
        else:
            pids = [
                process["pid"]
                for process in monitor.list_processes()
                if process["role"] == kill.role and kill.site in ("", process["site"])
            ]
            event |= {"pid": (pid := self._random.choice(pids)), "time": time.time()}
            os.kill(pid, signal.SIGKILL)
        self.record.events.append(event)


def run_on_hosts(job: Job, options: Options, kills: list[Kill]) -> RunRecord:
    """The job is the flood example, and has links. Both replicas are verified."""
    assert job.links is not None
    metacomm = options.get_program("metacomm")
    with (
        create_run_directory(options, "hosts") as disk,
        create_run_directory(options, "hosts", True) as memory,
        create_run_directory(options, "trace", True) as trace_path,
    ):
        with PacketNetwork(job.links, options) as network:
            run = HostRun(job, options, network, disk, memory)
            run.run_job(format_program(job, options, trace_path), kills)
        replicas = [run.directories[host] for host in REPLICA_HOSTS]
        run.record.status = json.loads(subprocess.check_output([metacomm, "status", replicas[0], "--json"]))
        # A stopped replica of a manual site cannot ask the other holders.
        prefix = ["env", "METACOMM_ALLOW_OUTDATED=1"]
        for directory in replicas:
            run_verifier([*prefix, metacomm, "verify", directory])
        run_verifier([*prefix, *format_program(job, options, None), f"--verify={replicas[0]}/holders/0"])
        run.record.executions = read_executions(trace_path)
    return run.record
