"""Runs a job with a peer on the packet-level link, and verifies every result."""

import contextlib
import json
import os
import shlex
import subprocess
import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from .job import Job, Links, Options
from .packet_network import ADDRESSES, BENCHMARK_DIRECTORY, PacketNetwork
from .record import BenchmarkError, Progress, RunRecord
from .run_directory import create_run_directory, run_verifier

PEER_NAMES = ("tcp", "mpi", "dask", "workqueue")
PEER_DIRECTORY = BENCHMARK_DIRECTORY / "peers"
MASTER_ADDRESS = ADDRESSES["x86"]
MASTER_PORT = 9123
FOREMAN_PORT = 9124
DASK_OPTIONS = ("--no-dashboard", "--dashboard-address", "127.0.0.1:0", "--preload", "dask_tasks")


@dataclass(frozen=True)
class PeerSettings:
    peer: str
    prefetch: int = 1  # Tasks outstanding per slot at the master's site.
    remote_prefetch: int = 1
    batch_size: int = 1  # Units per task.
    zstd_level: int = 0

    def format_label(self) -> str:
        prefetch = f"prefetch {self.prefetch}/{self.remote_prefetch}"
        return f"{self.peer} ({prefetch}, batch {self.batch_size}, zstd {self.zstd_level})"


class PeerRun:
    def __init__(
        self, job: Job, settings: PeerSettings, options: Options, directory: Path, memory_directory: Path
    ) -> None:
        self._job = job
        self._peer = settings.peer
        self._options = options
        self._directory = directory
        self._memory_directory = memory_directory
        self._processes: list[subprocess.Popen[bytes]] = []
        # MPI has one rank per slot.
        self._slots_per_worker = 10 if all(site.worker_count % 10 == 0 for site in job.sites) else 1
        hosts = "".join(f"{address} {site}\n" for site, address in ADDRESSES.items())
        (memory_directory / "hosts").write_text("127.0.0.1 localhost\n" + hosts)
        (memory_directory / "resolv.conf").write_text("nameserver 127.0.0.1\n")
        variables = {
            "WORKLOAD": job.workload.format_specification(options),
            "BATCH_SIZE": settings.batch_size,
            "ZSTD_LEVEL": settings.zstd_level,
            "PREFETCH": settings.prefetch,
            "REMOTE_PREFETCH": settings.remote_prefetch,
            "SITE_INDEX": 0,
            "SITE_SLOWDOWNS": " ".join(str(site.slowdown) for site in job.sites),
            "SLOT_COUNT": job.worker_count,
            "SLOT_COUNTS_BY_HOST": json.dumps(
                {ADDRESSES[site.name]: site.worker_count for site in job.sites}
            ),
            "SLOTS_PER_WORKER": self._slots_per_worker,
            "MASTER_ADDRESS": MASTER_ADDRESS,
            "MASTER_PORT": MASTER_PORT,
            "RESULT_LOG": directory / "results.bin",
            "TMPDIR": memory_directory,  # Only the result log uses the disk.
            "PYTHONPATH": PEER_DIRECTORY,
            "PEER_MODULE": options.build_directory / "lib/libpeer_module.so",
            "CATALOG_HOST": "127.0.0.1",  # Replaces Work Queue's public default.
            "DASK_DISTRIBUTED__WORKER__PROFILE__ENABLED": False,
            "DASK_DISTRIBUTED__ADMIN__SYSTEM_MONITOR__INTERVAL": "5s",
            "DASK_DISTRIBUTED__ADMIN__TICK__INTERVAL": "500ms",
        }
        self.environment = os.environ | {name: str(value) for name, value in variables.items()}
        if options.peer_prefix and self._peer in ("dask", "workqueue"):
            self.environment["PATH"] = f"{options.peer_prefix / 'bin'}:{os.environ['PATH']}"

    def start_processes(self, network: PacketNetwork) -> subprocess.Popen[bytes]:
        """Returns the process that writes the result log."""
        self.environment["SITE_PREFIX"] = network.prefix
        master = [self._start_process("x86", "master", command) for command in self._get_master_commands()][
            -1
        ]
        for site in self._job.sites if self._peer != "mpi" else ():
            if self._peer == "workqueue":
                foreman = [
                    "work_queue_worker",
                    "--foreman",
                    "--foreman-port",
                    FOREMAN_PORT,
                    "--min-backoff",
                    1,
                ]
                self._start_process(site.name, "foremen", [*foreman, MASTER_ADDRESS, MASTER_PORT])
            for _ in range(site.worker_count // self._slots_per_worker):
                self._start_process(site.name, "workers", self._get_worker_command(site.name))
        return master

    def reap_processes(self) -> None:
        for process in self._processes:
            process.kill()
            process.wait()

    def _start_process(self, site: str, log_name: str, command: Sequence[object]) -> subprocess.Popen[bytes]:
        with (self._directory / f"{log_name}.log").open("a") as log:
            process = subprocess.Popen(
                [PEER_DIRECTORY / "enter_site.sh", site, "exec " + shlex.join(map(str, command))],
                env=self.environment,
                cwd=self._memory_directory,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        self._processes.append(process)
        return process

    def _get_master_commands(self) -> list[list[object]]:
        get_program = self._options.get_program
        if self._peer == "tcp":
            return [[get_program("tcp_master_worker"), "master"]]
        if self._peer == "workqueue":
            return [[get_program("work_queue_master"), get_program("run_task")]]
        if self._peer == "dask":
            scheduler = ["dask", "scheduler", "--host", MASTER_ADDRESS, "--port", MASTER_PORT, *DASK_OPTIONS]
            return [scheduler, ["python", PEER_DIRECTORY / "dask_master.py"]]
        hosts = ",".join(
            f"{site.name}:{site.worker_count + (site.name == 'x86')}" for site in self._job.sites
        )
        parameters = {
            "plm_rsh_agent": PEER_DIRECTORY / "enter_site.sh",
            "plm_rsh_no_tree_spawn": 1,
            "routed": "direct",
            "pml": "ob1",
            "btl": "self,tcp",
            "btl_tcp_if_include": "site",
            "oob_tcp_if_include": "site",
            "mpi_yield_when_idle": int(self._job.workload.seconds == 0),
            # By default, libevent's poll() backend scans every connection on each progress call.
            "opal_event_include": "epoll",
        }
        command: list[object] = [
            "mpirun.openmpi",
            "--allow-run-as-root",
            "--bind-to",
            "none",
            "--host",
            hosts,
        ]
        for name, value in parameters.items():
            command += ["--mca", name, value]
        return [[*command, get_program("mpi_master_worker")]]

    def _get_worker_command(self, site: str) -> list[object]:
        if self._peer == "tcp":
            return [self._options.get_program("tcp_master_worker"), "worker"]
        if self._peer == "dask":
            worker = ["dask", "worker", f"tcp://{MASTER_ADDRESS}:{MASTER_PORT}", "--host", ADDRESSES[site]]
            return [
                *worker,
                "--nthreads",
                self._slots_per_worker,
                "--memory-limit",
                0,
                "--no-nanny",
                *DASK_OPTIONS,
            ]
        resources = ["--cores", self._slots_per_worker, "--memory", 4000, "--disk", 4000, "--gpus", 0]
        return ["work_queue_worker", *resources, "--min-backoff", 1, ADDRESSES[site], FOREMAN_PORT]


def read_progress(commit_path: Path) -> list[Progress]:
    progress = []
    for line in commit_path.read_text().splitlines() if commit_path.exists() else ():
        commit_time, *counts = line.split()
        site_counts = dict(zip(ADDRESSES, map(int, counts), strict=True))
        progress.append(Progress(float(commit_time), sum(site_counts.values()), site_counts))
    return progress


def run_peer(job: Job, settings: PeerSettings, options: Options) -> RunRecord:
    """A peer that is still running after 2 * job.expected_seconds + 30 s is measured on what it has saved."""
    with (
        create_run_directory(options, settings.peer) as directory,
        create_run_directory(options, "sandbox", is_in_memory=True) as memory_directory,
    ):
        run = PeerRun(job, settings, options, directory, memory_directory)
        with contextlib.ExitStack() as stack:
            stack.callback(run.reap_processes)
            network = stack.enter_context(PacketNetwork(job.links or Links(), options))
            record = RunRecord(job, launch_time=time.time())
            master = run.start_processes(network)
            with contextlib.suppress(subprocess.TimeoutExpired):
                master.wait(2 * job.expected_seconds + 30)
            exit_status = master.poll()
            record.link_bytes = network.read_link_bytes()
        record.progress = read_progress(directory / "results.bin.commits")
        if exit_status or not record.progress:
            raise BenchmarkError(
                f"{settings.format_label()} failed or saved nothing (exit status {exit_status})"
            )
        environment = run.environment | {"SAVED_COUNT": str(record.progress[-1].saved_count)}
        run_verifier([options.get_program("verify_peer_log")], environment)
    return record
