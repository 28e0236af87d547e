"""Times MPI on emulated links: Alltoall, one large message, and tasks with and without re-issue."""

import argparse
import itertools
import json
import subprocess
import tempfile
from pathlib import Path

SOURCE_PATH = Path(__file__).with_name("across_sites.c")
REISSUE_TABLE = "[mpi_reissue]\nstateless_workers = true\ntask_tags = [1]\nresult_tags = [2]\n"
# Name: the program's mode, the workers of each site, the links' bandwidth, and further configuration.
SCENARIOS = {
    "alltoall": ("alltoall", (169, 300, 170), "20Mbit/s", ""),
    "large_message": ("large_message", (0, 1), "1Gbit/s", ""),
    "tasks": ("tasks", (17, 30, 17), "20Mbit/s", ""),
    "reissued_tasks": ("tasks", (17, 30, 17), "20Mbit/s", REISSUE_TABLE),
}


def format_sites(worker_counts: tuple[int, ...], bandwidth: str) -> str:
    sites = [f'[[site]]\nname = "s{index}"\nworkers = {count}\n' for index, count in enumerate(worker_counts)]
    shape = f'emulate = {{ bandwidth = "{bandwidth}", delay = "80ms" }}\n'
    pairs = itertools.combinations(range(len(sites)), 2)
    return "".join(sites + [f'[[link]]\nsites = ["s{left}", "s{right}"]\n{shape}' for left, right in pairs])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--prefix", type=Path, default=Path("build"), help="build or installation directory")
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()
    tools = arguments.prefix.resolve() / "bin"
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        program, config = directory / "program", directory / "sites.toml"
        subprocess.run([tools / "mpicc.metacomm", "-O2", SOURCE_PATH, "-o", program], check=True)
        for _, name in itertools.product(range(arguments.runs), arguments.scenarios):
            mode, worker_counts, bandwidth, table = SCENARIOS[name]
            config.write_text(format_sites(worker_counts, bandwidth) + table)
            command = [str(tools / "mpiexec.metacomm"), "--config", str(config), str(program), mode]
            output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
            print(name, *(f"{key} {value}" for key, value in json.loads(output).items()), flush=True)


if __name__ == "__main__":
    main()
