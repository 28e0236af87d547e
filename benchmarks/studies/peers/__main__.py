"""Runs a study alternately with metacomm, TaskVine and Dask on the packet-level link. Requires root.

There are no faults, time limits of allocations or store limits. Every value and map is checked.
"""

import argparse
import json
import os
import shlex
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

import numpy

from ...suite.job import Links, Options
from ...suite.packet_network import ADDRESSES, BENCHMARK_DIRECTORY, PacketNetwork
from ..__main__ import verify_results
from ..generators import GENERATORS, Study
from ..list_schedule import compute_makespan
from ..sites import CORE_COUNT, HOST_COUNT, SITES
from ..trace_figures import compute_trace_figures
from .tasks import HOSTS, MASTER_ADDRESS, MASTER_PORT

NAMESPACES = {"home": "x86", "legacy": "legacy", "arm": "arm"}
SYSTEMS = ["metacomm", "taskvine", "dask", "taskvine-unplaced", "dask-unplaced"]
TIMEOUT_SECONDS = 500
DASK_OPTIONS = f"--no-dashboard --dashboard-address 127.0.0.1:0 --preload {__package__}.dask_system"


def run_metacomm(study: Study, network: PacketNetwork, metacomm: Path) -> None:
    """A site's workers share one host, because emulated hosts cannot use the packet-level link."""
    text = f'reissue_timeout = "10s"\nignored_paths = ["{study.directory}/trace"]\n'
    for site in SITES:
        namespace = NAMESPACES[site.name]
        text += f'[[site]]\nname = "{site.name}"\nabi = "{site.abi}"\naddress = "{ADDRESSES[namespace]}"\n'
        text += f"command_prefix = {json.dumps(network.get_command_prefix(namespace))}\n"
        text += f"workers = {HOST_COUNT * CORE_COUNT}\n"
    (study.directory / "sites.toml").write_text(text)
    # The summary is the last table. It gets only the statistics that the peers compute.
    statistics = "" if "statistics" in study.text else 'statistics = ["sum", "mean", "maximum"]\n'
    (study.directory / "study.toml").write_text(study.text + statistics)
    command = [*network.get_command_prefix("x86"), str(metacomm), "run", "--study", "study.toml"]
    with (study.directory / "run.log").open("w") as log:
        subprocess.run(
            [*command, "--config", "sites.toml", "--output", "output"],
            cwd=study.directory,
            stdout=log,
            stderr=log,
            timeout=TIMEOUT_SECONDS,
            check=True,
        )


def format_worker_command(peer: str, site: str, host: str) -> str:
    if peer == "dask":
        command = f"dask worker tcp://{MASTER_ADDRESS}:{MASTER_PORT} --host {ADDRESSES[NAMESPACES[site]]} "
        command += f"--name {host} --nthreads {CORE_COUNT + 1} --resources core={CORE_COUNT} "
        return command + f"--memory-limit 0 --no-nanny {DASK_OPTIONS}"
    command = f"vine_worker --cores {CORE_COUNT} --gpus 0 --memory 4000 --disk 8000 --feature {host} "
    return command + f"--workspace {host} --min-backoff 1 --max-backoff 1 {MASTER_ADDRESS} {MASTER_PORT}"


def run_peer(
    study: Study, name: str, system: str, network: PacketNetwork, options: argparse.Namespace
) -> list[subprocess.Popen[bytes]]:
    """Returns the processes, which end with `network`."""
    peer, _, variant = system.partition("-")
    (study.directory / "hosts").write_text(
        "127.0.0.1 localhost\n" + "".join(f"{address} {site}\n" for site, address in ADDRESSES.items())
    )
    (study.directory / "resolv.conf").write_text("nameserver 127.0.0.1\n")
    environment = os.environ | {
        "PATH": f"{options.peer_prefix.resolve() / 'bin'}:{os.environ['PATH']}",
        "PYTHONPATH": str(BENCHMARK_DIRECTORY.parent),
        "SITE_PREFIX": network.prefix,
        "SITE_SLOWDOWNS": "1 1 1",  # Unused: each member has the slowdowns as an argument.
        "TMPDIR": str(study.directory),
        "CATALOG_HOST": "127.0.0.1",  # Replaces TaskVine's public default.
        "OPENBLAS_NUM_THREADS": "1",
        "DASK_DISTRIBUTED__WORKER__PROFILE__ENABLED": "False",
        "DASK_DISTRIBUTED__ADMIN__SYSTEM_MONITOR__INTERVAL": "5s",
        "DASK_DISTRIBUTED__ADMIN__SYSTEM_MONITOR__GIL__ENABLED": "False",
        "DASK_DISTRIBUTED__ADMIN__TICK__INTERVAL": "500ms",
        "DASK_DISTRIBUTED__COMM__COMPRESSION": "zstd",
        "DASK_DISTRIBUTED__SCHEDULER__WORK_STEALING": str(bool(variant)),
    }
    processes = []

    def start_process(site: str, command: str) -> None:
        arguments = [str(BENCHMARK_DIRECTORY / "peers/enter_site.sh"), NAMESPACES[site], f"exec {command}"]
        variables = environment | {"METACOMM_SITE": site}
        processes.append(
            subprocess.Popen(arguments, env=variables, cwd=study.directory, stdout=log, stderr=log)
        )

    with (study.directory / "run.log").open("w") as log:
        arguments = [name, peer, variant or str(options.prefetch)]
        start_process("home", f"python -m {__package__}.workflows {shlex.join(arguments)}")
        if peer == "dask":
            start_process(
                "home", f"dask scheduler --host {MASTER_ADDRESS} --port {MASTER_PORT} {DASK_OPTIONS}"
            )
        else:
            wait_for_manager(network, processes[0])
        for site, hosts in HOSTS.items():
            for host in hosts:
                start_process(site, format_worker_command(peer, site, host))
    if processes[0].wait(TIMEOUT_SECONDS) != 0:
        raise RuntimeError(f"{system} failed: {Path(log.name).read_text()[-2000:]}")
    return processes


def wait_for_manager(network: PacketNetwork, manager: subprocess.Popen[bytes]) -> None:
    """A TaskVine worker that finds no listener waits a second."""
    command = [*network.get_command_prefix("x86"), "ss", "-Hltn", f"sport = {MASTER_PORT}"]
    while manager.poll() is None and not subprocess.check_output(command):
        time.sleep(0.02)


def verify_peer_results(study: Study) -> None:
    expected: dict[str, dict[str, int]] = {stage: {} for stage in study.row_counts}
    for member in study.members:
        expected[member.stage][str(member.row)] = member.value
    if json.loads((study.directory / "values.json").read_text()) != expected:
        raise RuntimeError("values.json differs from the expected values")
    with numpy.load(study.directory / "hazard.npz") as maps:
        for variable, expected_map in study.summaries["hazard"]().items():
            if not numpy.array_equal(maps[variable], expected_map):
                raise RuntimeError(f"{variable} of hazard.npz differs from NumPy's")


def measure_system(
    name: str, system: str, seed: int, directory: Path, options: argparse.Namespace
) -> dict[str, Any]:
    directory.mkdir(parents=True)
    metacomm, program = options.prefix.resolve() / "bin/metacomm", directory / "study_member"
    subprocess.run(["cc", "-O2", BENCHMARK_DIRECTORY / "studies/study_member.c", "-o", program], check=True)
    study = Study(directory, program, seed, options.scale)
    GENERATORS[name](study)
    study.testbed.faults, study.testbed.has_allocations = [], False
    links = Links(megabits_per_second=study.testbed.bits_per_second / 1e6)
    processes, load = [], os.getloadavg()[0]
    with PacketNetwork(links, Options(BENCHMARK_DIRECTORY.parent / "build", directory)) as network:
        start_time = time.time()
        if system == "metacomm":
            run_metacomm(study, network, metacomm)
        else:
            processes = run_peer(study, name, system, network, options)
        run_seconds = time.time() - start_time
        link_bytes = sum(network.read_link_bytes().values())
    for process in processes:
        process.wait()
    if system == "metacomm":
        verify_results(study, metacomm)
    else:
        verify_peer_results(study)
    event_times = [float(line.split()[1]) for line in (directory / "trace").read_text().splitlines()]
    return {
        "run_seconds": round(run_seconds, 1),
        "schedule_seconds": round(compute_makespan(study.members, study.testbed), 1),
        "seconds_before_first_member": round(min(event_times) - start_time, 1),
        "seconds_after_last_member": round(start_time + run_seconds - max(event_times), 1),
        "link_bytes": link_bytes,
        "load_average": round((load + os.getloadavg()[0]) / 2),
    } | compute_trace_figures(directory / "trace", study.members, study.testbed, start_time, run_seconds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("study", choices=["selection", "grids"])
    parser.add_argument("--peer-prefix", type=Path, required=True, help="a conda environment with the peers")
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=SYSTEMS[:3])
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--scale", type=float, default=1, help="multiplies the rows")
    parser.add_argument(
        "--prefetch", type=int, default=2, help="the members that wait on each host of a peer"
    )
    parser.add_argument("--prefix", type=Path, default=BENCHMARK_DIRECTORY.parent / "build/stage")
    parser.add_argument("--directory", type=Path, help="keeps each run's files below this directory")
    options = parser.parse_args()
    for seed in options.seeds:
        for system in options.systems:
            with tempfile.TemporaryDirectory() as temporary_directory:
                parent = Path(options.directory or temporary_directory).resolve()
                directory = parent / f"{options.study}-{system}-{seed}"
                figures = measure_system(options.study, system, seed, directory, options)
            print(json.dumps({"study": options.study, "system": system, "seed": seed} | figures), flush=True)


if __name__ == "__main__":
    main()
