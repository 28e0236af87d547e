"""Times 95 one-core and 5 four-core members, which sleep, on an emulated host with 16 cores."""

import argparse
import subprocess
import tempfile
import time
from pathlib import Path

CORE_COUNT = 16
# The cores and seconds of each member.
MEMBERS = [(4, 1.7) if row % 20 == 19 else (1, 2.0) for row in range(100)]


def measure_run(cores_per_worker: int, options: list[str]) -> float:
    """Returns the seconds of `metacomm run`, with its start and end."""
    with tempfile.TemporaryDirectory() as directory:
        rows = "".join(f"{core_count},{seconds}\n" for core_count, seconds in MEMBERS)
        Path(directory, "members.csv").write_text("cores,seconds\n" + rows)
        Path(directory, "job.toml").write_text(
            f'[[site]]\nname = "campus"\ncores_per_worker = {cores_per_worker}\n'
            f"emulate_hosts = {{ count = 1, cores = {CORE_COUNT} }}\n"
        )
        command = ["metacomm", "run", "--quiet", "--config", "job.toml", "--output", "results"]
        start_time = time.monotonic()
        subprocess.run(
            [*command, "--table", "members.csv", *options, "--", "sleep", "{seconds}"],
            cwd=directory,
            check=True,
        )
        return time.monotonic() - start_time


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--fixed-slots", action="store_true", help="also run with four cores for each worker")
    arguments = parser.parse_args()
    ideal_seconds = sum(core_count * seconds for core_count, seconds in MEMBERS) / CORE_COUNT
    for _ in range(arguments.repeats):
        seconds = measure_run(1, ["--cores", "{cores}"])
        print(
            f"--cores: {seconds:.1f} s, {seconds / ideal_seconds:.2f} times the ideal {ideal_seconds:.1f} s",
            flush=True,
        )
        if arguments.fixed_slots:
            print(f"fixed slots: {measure_run(4, []):.1f} s", flush=True)


if __name__ == "__main__":
    main()
