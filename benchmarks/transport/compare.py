"""Compares the site transports with Open MPI and MPICH on this host, in alternating runs."""

import argparse
import json
import os
import statistics
import subprocess
import tempfile
from collections import defaultdict
from pathlib import Path

SOURCE_PATH = Path(__file__).with_name("message_rates.c")
OPEN_MPI_TRANSPORTS = {"tcp": "tcp,self", "shm": "vader,self"}
OVERSUBSCRIBED_RANK_COUNT = 16
OVERSUBSCRIBED_CORE_COUNT = 2


def build_commands(
    prefix: Path, directory: Path, transport: str, mode: str, host_rank_count: int
) -> dict[str, list[str]]:
    """Returns the command line of each implementation that has this transport."""
    rank_count = str({"pair": 2, "ring": OVERSUBSCRIBED_RANK_COUNT}.get(mode, host_rank_count))
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-OVERSUBSCRIBED_CORE_COUNT:]))
    confinement = [] if mode != "ring" else ["taskset", "--cpu-list", cores]
    launchers = {"metacomm": [str(prefix / "bin/mpiexec.metacomm"), "--transport", transport]}
    if transport in OPEN_MPI_TRANSPORTS:
        launchers["open_mpi"] = [
            *("mpirun.openmpi", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none"),
            *("--mca", "pml", "ob1", "--mca", "btl", OPEN_MPI_TRANSPORTS[transport]),
            *("--mca", "btl_tcp_if_include", "lo", "--mca", "mpi_yield_when_idle", str(int(mode == "ring"))),
        ]
    if mode == "host" and transport == "shm":
        launchers["mpich"] = ["mpiexec.mpich"]
    return {
        name: [*confinement, *launcher, "-n", rank_count, str(directory / name), mode]
        for name, launcher in launchers.items()
    }


def measure(commands: dict[str, list[str]], run_count: int) -> dict[str, dict[str, list[float]]]:
    """Returns the values by metric and implementation."""
    values: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for _ in range(run_count):
        for name, command in commands.items():
            output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
            for metric, value in json.loads(output).items():
                values[metric][name].append(value)
    return values


def format_row(transport: str, metric: str, values: dict[str, list[float]]) -> str:
    medians = {name: statistics.median(runs) for name, runs in values.items()}
    cells = [f"{name} {medians[name]:g} ({min(runs):g} to {max(runs):g})" for name, runs in values.items()]
    if peer_medians := [median for name, median in medians.items() if name != "metacomm"]:
        cells.append(f"ratio {medians['metacomm'] / min(peer_medians):.2f}")
    return f"{transport} {metric:22} " + "   ".join(f"{cell:34}" for cell in cells).rstrip()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--prefix", type=Path, default=Path("build"), help="build or installation directory")
    parser.add_argument("--transports", nargs="+", default=["tcp", "shm", "ofi"])
    parser.add_argument("--modes", nargs="+", choices=["pair", "ring", "host"], default=["pair", "ring"])
    parser.add_argument("--ranks", type=int, default=8, help="of the mode host")
    parser.add_argument("--runs", type=int, default=5)
    arguments = parser.parse_args()
    prefix = arguments.prefix.resolve()
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        for name, compiler in {
            "metacomm": prefix / "bin/mpicc.metacomm",
            "open_mpi": "mpicc.openmpi",
            "mpich": "mpicc.mpich",
        }.items():
            subprocess.run([str(compiler), "-O2", "-w", SOURCE_PATH, "-o", directory / name], check=True)
        for transport in arguments.transports:
            for mode in arguments.modes:
                commands = build_commands(prefix, directory, transport, mode, arguments.ranks)
                for metric, values in measure(commands, arguments.runs).items():
                    print(format_row(transport, metric, values), flush=True)


if __name__ == "__main__":
    main()
