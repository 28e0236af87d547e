"""Measures what checkpoints and time limits save. Every result is checked."""

import argparse
import collections
import csv
import statistics
import subprocess
import tempfile
from collections.abc import Callable
from pathlib import Path

from .lisflood import create_case
from .runs import Run

STEP_COUNT = 600  # As in stepped_model.c.
CHECKPOINT_SIZE = 1_000_000


def make_stepped_run(
    options: argparse.Namespace, directory: Path, unit_count: int, seconds: float, size: int
) -> Run:
    source = Path(__file__).with_name("stepped_model.c")
    subprocess.run(
        [options.prefix / "bin/mpicc.metacomm", "-O2", source, "-o", directory / "model"], check=True
    )
    program = ["./model", *map(str, [unit_count, seconds, seconds, size]), "trace"]
    return Run(options.prefix / "bin/metacomm", directory, [], program, options.interval)


def measure_losses(directory: Path, step_seconds: float) -> list[float]:
    """Returns by how much each change of process has delayed a unit: repeated steps, and the gap."""
    attempts: dict[str, dict[str, list[tuple[int, float]]]] = collections.defaultdict(dict)
    for unit, step, pid, time in map(str.split, (directory / "trace").read_text().splitlines()):
        attempts[unit].setdefault(pid, []).append((int(step), float(time)))
    losses = []
    for by_process in attempts.values():
        origins = [steps[0][1] - steps[0][0] * step_seconds for steps in by_process.values()]
        losses += [later - earlier for earlier, later in zip(origins, origins[1:], strict=False)]
    return losses


def report_deaths(options: argparse.Namespace, directory: Path, size: int) -> str:
    """16 members of 60 s on 16 workers, and 20 kills."""
    make_stepped_run(options, directory, 16, 60, size).run_with_kills(16, 20, 2.5, options.seed)
    losses = measure_losses(directory, 60 / STEP_COUNT)
    return (
        f"{len(losses)} restarts cost {statistics.mean(losses):.2f} s on average, at most {max(losses):.2f} s"
    )


def report_allocations(
    options: argparse.Namespace, directory: Path, seconds: float, unit_count: int, size: int
) -> str:
    """4 hosts of 8 workers, in allocations of 20 s."""
    makespan = make_stepped_run(options, directory, unit_count, seconds, size).run_in_allocations(4, 8, 20)
    step_count = len((directory / "trace").read_text().splitlines())
    return (
        f"{makespan:.1f} s, {unit_count * seconds / 32 / makespan:.1%} of the limit, "
        f"{step_count / STEP_COUNT / unit_count - 1:.1%} more work than needed"
    )


def report_lisflood(options: argparse.Namespace, directory: Path) -> str:
    """4 members on 4 workers: undisturbed, and with kills without and with their restart file."""
    csv.field_size_limit(1 << 30)
    lines: list[str] = []
    grids = []
    for name, kill_count, has_checkpoints in [
        ("no kills", 0, False),
        ("6 kills", 6, False),
        ("6 kills, --checkpoint", 6, True),
    ]:
        run_directory = directory / str(len(lines))
        run_options = create_case(run_directory, 4) + (
            ["--checkpoint", "flood.chkpnt"] if has_checkpoints else []
        )
        program = [str(options.lisflood.resolve()), "flood.par"]
        run = Run(options.prefix / "bin/metacomm", run_directory, run_options, program, options.interval)
        makespan = run.run_with_kills(4, kill_count, 4, options.seed)
        rows = list(csv.DictReader(run.run_metacomm("export", "output", "--provenance").splitlines()))
        run.run_metacomm("extract", "output", "--output", "files")
        grids.append([path.read_bytes() for path in sorted(run_directory.glob("files/*/*"))])
        restart_count = sum(int(row["restart_count"]) for row in rows)
        verdict = "identical" if grids[-1] == grids[0] and len(grids[0]) == 4 else "DIFFERENT"
        seconds = run.read_status()["worker_seconds"]
        lines.append(
            f"\n  {name}: {makespan:.1f} s; {seconds['discarded']:.1f} s of work discarded; "
            f"{restart_count} restarts; {verdict} depth grids"
        )
    return "".join(lines)


SCENARIOS: dict[str, Callable[[argparse.Namespace, Path], str]] = {
    "deaths": lambda options, directory: report_deaths(options, directory, CHECKPOINT_SIZE),
    "deaths-without": lambda options, directory: report_deaths(options, directory, 0),
    "long-members": lambda options, directory: report_allocations(
        options, directory, 60, 64, CHECKPOINT_SIZE
    ),
    "short-members": lambda options, directory: report_allocations(options, directory, 12, 192, 0),
    "lisflood": report_lisflood,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS)
    parser.add_argument(
        "--prefix", type=Path, default=Path("build/stage"), help="the installation to measure"
    )
    parser.add_argument("--interval", type=float, default=2, help="checkpoint_interval in seconds")
    parser.add_argument("--lisflood", type=Path, help="the executable of LISFLOOD-FP 5.9")
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    options.prefix = options.prefix.resolve()
    for name in options.scenarios:
        with tempfile.TemporaryDirectory(prefix="metacomm-checkpoints-") as directory:
            print(f"{name}: {SCENARIOS[name](options, Path(directory))}", flush=True)


if __name__ == "__main__":
    main()
