"""The SWMM ensemble across three sites on the packet-level link, with metacomm and with Work Queue."""

import contextlib
import os
import shlex
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

from ..suite.job import Job, Links, Options, Site, Workload
from ..suite.metacomm_runner import format_configuration, format_table
from ..suite.packet_network import ADDRESSES, BENCHMARK_DIRECTORY, PacketNetwork
from ..suite.peer_runner import MASTER_ADDRESS, MASTER_PORT
from ..suite.record import BenchmarkError
from ..suite.run_directory import create_run_directory
from .swmm_case import SwmmCase, time_command

PEER_TIME_LIMIT_SECONDS = 60


@dataclass(frozen=True)
class Measurement:
    members_per_second: float
    link_bytes: int  # Towards the master's site.


def count_inbound_bytes(network: PacketNetwork) -> int:
    return sum(size for (_, destination), size in network.read_link_bytes().items() if destination == "x86")


def run_metacomm(
    case: SwmmCase, sites: tuple[Site, ...], options: Options, is_typed: bool, faults: str = ""
) -> Measurement:
    metacomm = options.get_program("metacomm")
    with create_run_directory(options, "metacomm") as directory, PacketNetwork(Links(), options) as network:
        (directory / "sites.toml").write_text(format_configuration(Job(Workload("", 0), sites), network))
        (directory / "faults.toml").write_text(faults)
        command = [metacomm, "run", "--config", directory / "sites.toml", "--output", directory / "output"]
        command += ["--faults", directory / "faults.toml"] if faults else ["--quiet"]
        seconds = time_command(*command, *case.format_run_options(is_typed), directory=case.directory)
        measurement = Measurement(case.member_count / seconds, count_inbound_bytes(network))
        case.verify_export(metacomm, directory / "output", is_typed)
    return measurement


def format_faults(sites: tuple[Site, ...]) -> str:
    """Kills three workers and one gateway of each site, and the master."""
    targets = [
        {"role": role, "site": site.name}
        for role in ["worker"] * 3 + ["gateway"]
        for site in sites
        if site.worker_count
    ]
    targets.insert(len(targets) // 2, {"role": "master"})
    return "\n".join(
        format_table("[[fault]]", {"at": f"{80 * (index + 1) // len(targets)}%", "action": "kill"} | target)
        for index, target in enumerate(targets)
    )


def format_member_commands(case: SwmmCase) -> str:
    """The template and the executable are read in place, so Work Queue transfers no input."""
    lines = []
    for index, row in enumerate(case.rows):
        script = ";".join(f"s/{{{name}}}/{value}/g" for name, value in row.items())
        lines.append(
            f"sed '{script}' {case.template} > model.inp && {shlex.join(case.format_command(index))} "
            "> /dev/null && zstd -q model.out -o result.zst\n"
        )
    return "".join(lines)


def run_work_queue(
    case: SwmmCase, sites: tuple[Site, ...], options: Options, transfer: str, prefetch: int
) -> Measurement:
    """A run that exceeds PEER_TIME_LIMIT_SECONDS is measured on what it has saved."""
    assert options.peer_prefix
    processes = []
    with create_run_directory(options, "workqueue", is_in_memory=True) as directory:
        (directory / "hosts").write_text(
            "127.0.0.1 localhost\n" + "".join(f"{address} {site}\n" for site, address in ADDRESSES.items())
        )
        (directory / "resolv.conf").write_text("nameserver 127.0.0.1\n")
        (directory / "commands").write_text(format_member_commands(case))
        with PacketNetwork(Links(), options) as network, (directory / "peer.log").open("w") as log:
            environment = os.environ | {
                "PATH": f"{options.peer_prefix / 'bin'}:{os.environ['PATH']}",
                "SITE_PREFIX": network.prefix,
                "SITE_SLOWDOWNS": "1 1 1",
                "TMPDIR": str(directory),
                "CATALOG_HOST": "127.0.0.1",
            }

            def start_process(site_name: str, *command: object) -> None:
                arguments = [
                    str(BENCHMARK_DIRECTORY / "peers/enter_site.sh"),
                    site_name,
                    "exec " + shlex.join(map(str, command)),
                ]
                processes.append(
                    subprocess.Popen(arguments, env=environment, cwd=directory, stdout=log, stderr=log)
                )

            start_time = time.monotonic()
            window_size = prefetch * sum(site.worker_count for site in sites) + 10
            script = Path(__file__).with_name("work_queue_master.py")
            start_process(
                "x86", "python", script, "commands", directory, MASTER_PORT, window_size, prefetch, transfer
            )
            for site in sites:
                if site.worker_count > 0:
                    resources = ["--cores", site.worker_count, "--memory", 4000, "--disk", 4000, "--gpus", 0]
                    backoff = ["--min-backoff", 1, "--max-backoff", 1]
                    start_process(
                        site.name, "work_queue_worker", *resources, *backoff, MASTER_ADDRESS, MASTER_PORT
                    )
            with contextlib.suppress(subprocess.TimeoutExpired):
                if processes[0].wait(PEER_TIME_LIMIT_SECONDS) != 0:
                    raise BenchmarkError("Work Queue failed:\n" + (directory / "peer.log").read_text())
            seconds = time.monotonic() - start_time
            paths = sorted(directory.glob("*.zst"), key=lambda path: path.stat().st_mtime)
            saved_paths = paths if processes[0].returncode == 0 else paths[:-1]
            measurement = Measurement(len(saved_paths) / seconds, count_inbound_bytes(network))
        for process in processes:
            process.wait()
        for path in saved_paths:
            if subprocess.check_output(["zstd", "-dc", path]) != case.read_reference(int(path.stem)):
                raise BenchmarkError(f"Work Queue's member {path.stem} differs from its reference run")
    return measurement
