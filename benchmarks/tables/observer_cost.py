"""The processor time per member under xargs, and in a table run without and with the observer."""

import argparse
import shutil
import statistics
import subprocess
import tempfile
from functools import partial
from pathlib import Path

from .__main__ import measure_processor_time


def run_xargs(arguments: argparse.Namespace, directory: Path) -> float:
    lines = "".join(f"{index}\n" for index in range(arguments.members))
    command = ["xargs", "-P", str(arguments.workers), "-I", "{x}", *arguments.command]
    subprocess.run(command, input=lines, text=True, stdout=subprocess.DEVNULL, cwd=directory, check=True)
    return 0


def run_table(arguments: argparse.Namespace, directory: Path, is_observed: bool) -> float:
    shutil.rmtree(directory / "output", ignore_errors=True)
    settings = (
        "" if is_observed else "observe = false\nunobserved = { inputs = [], side_effects = false }\n"
    ) + f'[[site]]\nname = "local"\nworkers = {arguments.workers}\n'
    (directory / "sites.toml").write_text(settings)
    options = ["--quiet", "--config", "sites.toml", "--output", "output", "--table", "members.csv"]
    command = [
        arguments.build_directory.resolve() / "bin/metacomm",
        "run",
        *options,
        "--",
        *arguments.command,
    ]
    subprocess.run(command, cwd=directory, check=True)
    return 0


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks.tables.observer_cost", description=__doc__)
    parser.add_argument("command", nargs="+", help="with absolute paths; {x} is the member's number")
    parser.add_argument("--build-directory", type=Path, default=Path("build"))
    parser.add_argument("--members", type=int, default=100)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        (directory / "members.csv").write_text("x\n" + "".join(f"{x}\n" for x in range(arguments.members)))
        contenders = {
            "xargs -P": partial(run_xargs, arguments, directory),
            "observe = false": partial(run_table, arguments, directory, False),
            "observed": partial(run_table, arguments, directory, True),
        }
        times: dict[str, list[float]] = {name: [] for name in contenders}
        for _ in range(arguments.repeats):
            for name, run in contenders.items():
                times[name].append(measure_processor_time(run, arguments.members) / 1000)
    for name, values in times.items():
        ratio = statistics.median(values) / statistics.median(times["xargs -P"])
        print(f"{name:16} {ratio:.3f}x  ms per member: " + ", ".join(f"{value:.3f}" for value in values))


if __name__ == "__main__":
    main()
