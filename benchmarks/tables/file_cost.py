"""The processor time per member for staging and observing many or large files, beside xargs and TaskVine.

It is the difference between a run with one member per worker and a longer one, so the start does not count.
Run it in a network namespace that has only loopback, since TaskVine listens on all interfaces.
"""

import argparse
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from .__main__ import measure_processor_time

WORKER_COUNT = 2
SOURCE_DIRECTORY = Path(__file__).parent.resolve()
XARRAY_SCRIPT = "import sys, xarray; sys.stdout.write(str(2 * int(sys.argv[1]) + 1) + chr(10))"


@dataclass
class Case:
    command: list[str]  # The member's id follows.
    member_count: int
    shared_path: Path | None = None


def list_cases(directory: Path) -> dict[str, Case]:
    model = str(directory / "file_model")
    return {
        "directory": Case([model, "window", "model/7"], 150, directory / "model"),
        "terrain": Case([model, "window", "terrain"], 40, directory / "terrain"),
        "rewrite": Case([model, "rewrite", "status"], 8),
        "staged-inputs": Case([model, "inputs", "model"], 12, directory / "model"),
        "absolute-inputs": Case([model, "inputs", str(directory / "model")], 12),
        "xarray": Case([sys.executable, "-c", XARRAY_SCRIPT], 6),
    }


def run_xargs(case: Case, member_count: int, directory: Path) -> list[str]:
    """Members use a shared input in place, and otherwise have their own directory."""
    command = ["xargs", "-n", "1", "-P", str(WORKER_COUNT)]
    command += (
        [] if case.shared_path else ["sh", "-c", 'for id; do :; done; mkdir $id; cd $id; exec "$@"', "-"]
    )
    lines = "\n".join(map(str, range(member_count)))
    working_directory = case.shared_path.parent if case.shared_path else directory
    return subprocess.check_output(
        [*command, *case.command], input=lines, text=True, cwd=working_directory
    ).split()


def run_taskvine(interpreter: Path, case: Case, member_count: int, directory: Path) -> list[str]:
    arguments = [SOURCE_DIRECTORY / "taskvine_members.py", WORKER_COUNT, member_count, case.shared_path]
    environment = os.environ | {
        "PATH": f"{interpreter.parent}:{os.environ['PATH']}",
        "CATALOG_HOST": "127.0.0.1",
    }
    command = [str(word) for word in (interpreter, *arguments, *case.command)]
    return subprocess.check_output(command, text=True, cwd=directory, env=environment).split()


def run_metacomm(prefix: Path, case: Case, member_count: int, directory: Path) -> list[str]:
    (directory / "members.csv").write_text("id\n" + "".join(f"{index}\n" for index in range(member_count)))
    executable = str(prefix / "bin/metacomm")
    options = ["--quiet", "--workers", str(WORKER_COUNT), "--output", "output", "--table", "members.csv"]
    options += ["--output-column", "value=-,shape=scalar,type=int32"]
    options += ["--shared-input", str(case.shared_path)] if case.shared_path else []
    subprocess.run([executable, "run", *options, "--", *case.command, "{id}"], cwd=directory, check=True)
    command = [executable, "export", "output", "--fields", "value"]
    header, *rows = (
        line.split(",") for line in subprocess.check_output(command, cwd=directory, text=True).split()
    )
    return [row[header.index("value")] for row in rows]


def measure_run(run: Callable[[int, Path], list[str]], member_count: int, directory: Path) -> float:
    """Returns processor milliseconds."""

    def run_and_check() -> float:
        if sorted(map(int, run(member_count, directory))) != list(range(1, 2 * member_count, 2)):
            raise SystemExit("the members have wrong results")
        return 0

    directory.mkdir()
    milliseconds = measure_processor_time(run_and_check, 1) / 1000
    shutil.rmtree(directory)
    return milliseconds


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks.tables.file_cost", description=__doc__)
    parser.add_argument("prefixes", nargs="+", type=Path, help="installations of metacomm")
    parser.add_argument("--cases", nargs="+", choices=list_cases(Path()), default=list(list_cases(Path())))
    parser.add_argument(
        "--taskvine-python", type=Path, help="an interpreter with ndcctools, beside vine_worker"
    )
    parser.add_argument("--terrain-megabytes", type=int, default=1000)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        subprocess.run(
            ["gfortran", "-O2", SOURCE_DIRECTORY / "file_model.f90", "-o", directory / "file_model"],
            check=True,
        )
        (directory / "model").mkdir()
        for index in range(2000):
            (directory / f"model/{index}").write_text(f"{index}\n" + f"{index / 7:.4f}\n" * 450)
        with (directory / "terrain").open("wb") as file:
            file.writelines(
                os.urandom(10**6) for _ in range(arguments.terrain_megabytes * ("terrain" in arguments.cases))
            )
        for name in arguments.cases:
            case = list_cases(directory)[name]
            contenders = {"xargs": partial(run_xargs, case)}
            if arguments.taskvine_python and case.shared_path:
                contenders["TaskVine"] = partial(run_taskvine, arguments.taskvine_python, case)
            contenders |= {
                str(prefix): partial(run_metacomm, prefix.resolve(), case) for prefix in arguments.prefixes
            }
            times: dict[str, list[tuple[float, float]]] = {contender: [] for contender in contenders}
            for _ in range(arguments.repeats):
                for contender, run in contenders.items():
                    start, total = (
                        measure_run(run, WORKER_COUNT + count, directory / "run")
                        for count in (0, case.member_count)
                    )
                    times[contender].append(((total - start) / case.member_count, start))
            for contender, pairs in times.items():
                costs = ", ".join(f"{cost:.1f}" for cost, _ in pairs)
                start = statistics.median(start for _, start in pairs)
                print(f"{name:16} {contender:36} ms per member: {costs}; start: {start:.0f}", flush=True)


if __name__ == "__main__":
    main()
