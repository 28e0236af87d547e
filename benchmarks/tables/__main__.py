"""Benchmarks of table runs and export. Contenders alternate, and every run is printed."""

import argparse
import contextlib
import ctypes
import os
import random
import shutil
import statistics
import subprocess
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from ..suite.job import Options, Site
from ..suite.record import BenchmarkError
from ..suite.run_directory import create_run_directory
from . import three_sites
from .swmm_case import EXAMPLE_DIRECTORY, SwmmCase, time_command

# Transfer method and prefetch; the fastest is first.
WORK_QUEUE_SETTINGS = [("stdout", 16), ("stdout", 4), ("file", 4)]


def compare_contenders(contenders: dict[str, Callable[[], float]], unit: str, repeat_count: int) -> None:
    """Each function returns a rate. Ratios are relative to the first contender."""
    rates: dict[str, list[float]] = {name: [] for name in contenders}
    for _ in range(repeat_count):
        for name, measure_rate in contenders.items():
            rates[name].append(measure_rate())
    reference_rate = statistics.median(next(iter(rates.values())))
    for name, values in rates.items():
        median = statistics.median(values)
        runs = ", ".join(f"{value:.1f}" for value in values)
        print(f"  {name:44} {median:9.1f} {unit}  {median / reference_rate:5.2f}x  ({runs})", flush=True)


def measure_processor_time(run: Callable[[], float], member_count: int) -> float:
    """Returns the microseconds per member of every process that `run` starts, daemons included."""
    set_child_subreaper = 36
    ctypes.CDLL(None).prctl(set_child_subreaper, 1)
    start = os.times()
    run()
    with contextlib.suppress(ChildProcessError):
        while os.wait():
            pass
    end = os.times()
    seconds = end.children_user + end.children_system - start.children_user - start.children_system
    return seconds / member_count * 1e6


class Benchmarks:
    def __init__(self, arguments: argparse.Namespace, options: Options, directory: Path) -> None:
        self._arguments = arguments
        self._options = options
        self._directory = directory
        self._metacomm = options.get_program("metacomm")

    def _run_locally(self, *run_options: object) -> float:
        shutil.rmtree(self._directory / "output", ignore_errors=True)
        command = [
            self._metacomm,
            "run",
            "--quiet",
            "--workers",
            self._arguments.workers,
            "--output",
            "output",
        ]
        return time_command(*command, *run_options, directory=self._directory)

    def _create_swmm_case(self) -> SwmmCase:
        arguments = self._arguments
        if not arguments.swmm_prefix:
            raise BenchmarkError("this benchmark needs --swmm-prefix")
        return SwmmCase(
            self._directory, arguments.swmm_prefix, arguments.template, arguments.members, arguments.seed
        )

    def measure_overhead(self) -> None:
        count, worker_count = 20_000, self._arguments.workers
        lines = "".join(f"{index}\n" for index in range(count))
        (self._directory / "members.csv").write_text("x\n" + lines)
        xargs = ["xargs", "-P", worker_count, "-n", 1, "echo"]
        print(f"{count} runs of echo, {worker_count} at a time")
        contenders = {
            "xargs -P": lambda: count / time_command(*xargs, directory=self._directory, standard_input=lines),
            "metacomm": lambda: count / self._run_locally("--table", "members.csv", "--", "echo", "{x}"),
        }
        compare_contenders(contenders, "members/s", self._arguments.repeats)
        processor_times: dict[str, Callable[[], float]] = {
            name: partial(measure_processor_time, run, count) for name, run in contenders.items()
        }
        compare_contenders(processor_times, "us of CPU per member", self._arguments.repeats)

    def measure_local_swmm(self) -> None:
        case = self._create_swmm_case()

        def measure_metacomm() -> float:
            seconds = self._run_locally(*case.format_run_options(is_typed=True))
            case.verify_export(self._metacomm, self._directory / "output", is_typed=True)
            return case.member_count / seconds

        print(f"{case.member_count} SWMM members, {self._arguments.workers} at a time")
        contenders = {
            "xargs -P": lambda: case.member_count / case.run_xargs(self._arguments.workers),
            "metacomm": measure_metacomm,
        }
        compare_contenders(contenders, "members/s", self._arguments.repeats)

    def measure_three_sites(self) -> None:
        case = self._create_swmm_case()
        worker_count = self._arguments.workers
        process_count = min(worker_count, len(os.sched_getaffinity(0)))
        seconds = case.run_xargs(process_count)
        print(f"xargs -P {process_count} without links: {case.member_count / seconds:.1f} members/s")
        case.replay_seconds = self._arguments.replay_seconds
        # The lab's proportions, unless all workers are remote.
        home_count = 0 if self._arguments.remote_only else worker_count * 170 // 640
        arm_count = (worker_count - home_count) * 170 // 470
        sites = (
            Site("x86", home_count, "x86_64"),
            Site("legacy", worker_count - home_count - arm_count, "ppc32"),
            Site("arm", arm_count, "aarch64"),
        )
        options = self._options
        runs: dict[str, Callable[[], three_sites.Measurement]] = {}
        if options.peer_prefix:
            for transfer, prefetch in WORK_QUEUE_SETTINGS[: None if self._arguments.tune_peer else 1]:
                name = f"Work Queue (zstd, {transfer}, prefetch {prefetch})"
                runs[name] = partial(three_sites.run_work_queue, case, sites, options, transfer, prefetch)
        runs["metacomm (--output-array)"] = partial(three_sites.run_metacomm, case, sites, options, True)
        runs["metacomm (--output-file)"] = partial(three_sites.run_metacomm, case, sites, options, False)
        faults = three_sites.format_faults(sites)
        runs["metacomm (--output-array, with kills)"] = partial(
            three_sites.run_metacomm, case, sites, options, True, faults
        )

        def measure_rate(name: str) -> float:
            measurement = runs[name]()
            rate, megabytes = measurement.members_per_second, measurement.link_bytes / 1e6
            print(f"    {name}: {rate:.1f} members/s, {megabytes:.1f} MB on the links", flush=True)
            return measurement.members_per_second

        compare_contenders(
            {name: partial(measure_rate, name) for name in runs}, "members/s", self._arguments.repeats
        )

    def measure_table_load(self) -> None:
        generator = random.Random(self._arguments.seed)
        row_count = 2_000_000
        path = self._directory / "members.csv"
        with path.open("w") as file:
            file.write("a,b,c,d,e,f,g,h\n")
            file.writelines(
                ",".join(f"{generator.random():.6f}" for _ in range(8)) + "\n" for _ in range(row_count)
            )
        # A missing executable is the last thing that is checked before the job starts.
        command = [
            self._metacomm,
            "run",
            "--output",
            "output",
            "--table",
            path,
            "--",
            "./absent",
            "{a}",
            "{h}",
        ]

        def measure_rate() -> float:
            start_time = time.monotonic()
            completed = subprocess.run(
                list(map(str, command)), cwd=self._directory, capture_output=True, text=True
            )
            if "cannot execute" not in completed.stderr:
                raise BenchmarkError(completed.stderr)
            return row_count / (time.monotonic() - start_time) / 1000

        print(f"{row_count} rows of 8 numbers, {path.stat().st_size / 1e6:.0f} MB")
        compare_contenders({"read and check": measure_rate}, "thousand rows/s", self._arguments.repeats)

    def measure_wide_table(self) -> None:
        """A whole run of pyEMU's size, with its long names and 17 digits, and the export of that run."""
        generator = random.Random(self._arguments.seed)
        row_count, column_count = 50, 20_633
        names = [
            f"pname:hk_inst:0_ptype:gr_pstyle:m_i:{index // 150}_j:{index % 150}"
            for index in range(column_count)
        ]
        rows = [[repr(generator.lognormvariate(0, 3)) for _ in names] for _ in range(row_count)]
        table, exported = self._directory / "members.csv", self._directory / "results.nc"
        table.write_text("".join(",".join(row) + "\n" for row in [names, *rows]))
        (self._directory / "input.tpl").write_text("ptf ~\n" + "".join(f"~ {name} ~\n" for name in names))
        export = [self._metacomm, "export", "output", "--output", exported]
        contenders: dict[str, Callable[[], float]] = {
            "run": partial(self._run_locally, "--table", table, "--template", "input.tpl", "--", "true"),
            "export": partial(time_command, *export, directory=self._directory),
        }
        compare_contenders(contenders, "s", self._arguments.repeats)
        print(f"table: {table.stat().st_size / 1e6:.1f} MB; export: {exported.stat().st_size / 1e6:.1f} MB")

    def measure_export(self) -> None:
        """Each contender reads the log from the disk, and its output is synced."""
        self._run_locally("--", self._options.get_program("flood_ensemble"), "--members", 50_000)
        log_paths = sorted((self._directory / "output/log").glob("*.log"))
        target = self._directory / "exported"

        def measure_rate(*command: object) -> float:
            for path in log_paths:
                with path.open("rb") as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            seconds = time_command(*command, directory=self._directory)
            seconds += time_command("sync", target, directory=self._directory)
            size = target.stat().st_size
            target.unlink()
            return size / seconds / 1e6

        export = [self._metacomm, "export", "output", "--output", target, "--format"]
        copy = 'cat "$@" | dd of=exported bs=4M iflag=fullblock status=none'
        print(f"50000 flood members, {sum(path.stat().st_size for path in log_paths) / 1e6:.0f} MB of log")
        contenders: dict[str, Callable[[], float]] = {
            "copy of the log": partial(measure_rate, "sh", "-c", copy, "sh", *log_paths),
            "netcdf": partial(measure_rate, *export, "netcdf"),
            "csv": partial(measure_rate, *export, "csv"),
        }
        compare_contenders(contenders, "MB/s written", self._arguments.repeats)


SCENARIOS = {
    "overhead": Benchmarks.measure_overhead,
    "swmm-local": Benchmarks.measure_local_swmm,
    "swmm-sites": Benchmarks.measure_three_sites,
    "table-load": Benchmarks.measure_table_load,
    "wide-table": Benchmarks.measure_wide_table,
    "export": Benchmarks.measure_export,
}


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks.tables", description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--build-directory", type=Path, default=Path("build"))
    parser.add_argument("--scratch-directory", type=Path, default=Path("/tmp"))
    parser.add_argument("--swmm-prefix", type=Path, help="a conda environment with swmm-toolkit")
    parser.add_argument("--peer-prefix", type=Path, help="a conda environment with ndcctools")
    parser.add_argument("--template", type=Path, default=EXAMPLE_DIRECTORY / "catchment.inp.tpl")
    parser.add_argument("--members", type=int, default=2000)
    parser.add_argument("--workers", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--remote-only", action="store_true", help="put no worker at the master's site")
    parser.add_argument(
        "--replay-seconds", type=float, help="sleep and copy SWMM's output instead of computing it"
    )
    parser.add_argument("--tune-peer", action="store_true", help="also run Work Queue's slower settings")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    peer_prefix = arguments.peer_prefix and arguments.peer_prefix.resolve()
    options = Options(
        arguments.build_directory.resolve(), arguments.scratch_directory.resolve(), peer_prefix=peer_prefix
    )
    print(f"load average at the start: {os.getloadavg()[0]:.1f}")
    with create_run_directory(options, "tables") as directory:
        SCENARIOS[arguments.scenario](Benchmarks(arguments, options, directory))


if __name__ == "__main__":
    main()
