"""Compares checked conversion with MPICH, Open MPI and HDF5, alternating between the programs."""

import argparse
import statistics
import subprocess
from collections import defaultdict
from pathlib import Path

PROGRAMS = ("metacomm", "mpich", "open_mpi", "hdf5")


def measure_rates(build_directory: Path, round_count: int) -> dict[str, dict[str, list[float]]]:
    """Returns each round's GB/s, by case and program."""
    rates: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for _ in range(round_count):
        for program in PROGRAMS:
            path = build_directory / "bin" / f"{program}_conversion"
            if program != "metacomm" and not path.exists():
                continue
            for line in subprocess.check_output([path], text=True).splitlines():
                case, rate = line.split()
                rates[case][program].append(float(rate))
    return rates


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=Path("build"), help="build directory")
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    print(f"{'case':14} {'program':9} {'GB/s':>7} {'range':>15} {'metacomm / peer':>16}")
    for case, programs in measure_rates(arguments.build, arguments.rounds).items():
        for program, rates in programs.items():
            median = statistics.median(rates)
            ratio = statistics.median(programs["metacomm"]) / median
            print(f"{case:14} {program:9} {median:7.2f} {min(rates):7.2f} {max(rates):7.2f} {ratio:16.1f}")


if __name__ == "__main__":
    main()
