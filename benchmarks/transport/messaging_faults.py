"""Measures MPI messaging across the lab's links while components fail (docs/internals/transports.md)."""

import argparse
import contextlib
import itertools
import os
import signal
import statistics
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import psutil

from tests.harness import Job, Workspace, wait_until

LAB_LINK = {"bandwidth": "20Mbit/s", "delay": "80ms"}
RUN_COUNT = 3


@contextlib.contextmanager
def start_job(
    prefix: Path, source: str, arguments: list[int], worker_count: int, **settings: str
) -> Iterator[Job]:
    """Runs a program of tests/programs with worker_count workers at each site."""
    with tempfile.TemporaryDirectory() as directory:
        workspace = Workspace(prefix, Path(directory))
        sites = [{"name": name, "workers": worker_count} for name in "abc"]
        links = [{"sites": pair, "emulate": LAB_LINK} for pair in itertools.combinations("abc", 2)]
        configuration = workspace.write_configuration(sites, links, **settings)
        program = workspace.compile_program(f"programs/{source}")
        try:
            yield workspace.start_job(program, *arguments, configuration=configuration)
        finally:
            workspace.kill_live_processes()


def record_rounds(job: Job, seconds: float) -> list[float]:
    """Returns the end times of message_traffic's rounds from the last one before now until seconds later."""
    path = job.workspace.directory / "rounds"

    def read_times() -> list[float]:
        return list(map(float, path.read_text().split("\n")[:-1])) if path.exists() else []

    first_index = len(wait_until(read_times)) - 1
    end_time = time.monotonic() + seconds
    wait_until(lambda: read_times()[-1] > end_time)
    return read_times()[first_index:]


def stop_traffic(job: Job) -> None:
    job.workspace.write_file("stop", "")
    job.wait_for_exit(timeout=600)


def measure_gateway_faults(prefix: Path) -> None:
    """The links are full. The delay is the longest round after the fault, minus the median round."""
    with start_job(prefix, "message_traffic.c", [200_000], 2) as job:
        record_rounds(job, 3)
        median_round = statistics.median(b - a for a, b in itertools.pairwise(record_rounds(job, 5)))
        for fault in (signal.SIGKILL, signal.SIGSTOP):
            delays = []
            for site, index in itertools.product("abc", range(2)):
                entry = job.signal_process("gateway", fault, index, site=site)
                delays.append(max(b - a for a, b in itertools.pairwise(record_rounds(job, 3))) - median_round)
                with contextlib.suppress(ProcessLookupError):
                    os.kill(entry["pid"], signal.SIGCONT)
                record_rounds(job, 2)
            print(
                f"gateway {fault.name}: round of {median_round:.2f} s delayed by",
                *(f"{delay:.2f}" for delay in delays),
                "s",
            )
        stop_traffic(job)


def measure_blocked_rank(prefix: Path) -> None:
    """Every other rank has 16 MiB queued for a rank that does not receive, or nothing."""
    for _, backlog_count in itertools.product(range(RUN_COUNT), (0, 256)):
        with start_job(prefix, "message_traffic.c", [200_000, 4, backlog_count], 2) as job:
            record_rounds(job, 15)
            times = record_rounds(job, 15)
            memory = max(
                psutil.Process(entry["pid"]).memory_info().rss for entry in job.find_processes("gateway")
            )
            rate = (len(times) - 1) / (times[-1] - times[0])
            print(f"backlog {backlog_count}: {rate:.2f} rounds/s, largest gateway {memory >> 20} MiB")


def measure_death_notices(prefix: Path) -> None:
    """The time until the last of 640 ranks knows of a death, with reissue_timeout = 2 s."""
    faults = [signal.SIGKILL, signal.SIGSTOP] * RUN_COUNT
    with start_job(prefix, "death_notices.c", [len(faults) + 1], 213, reissue_timeout="2s") as job:
        paths = {rank: job.workspace.directory / f"notices-{rank}" for rank in range(640)}
        wait_until(lambda: all(path.exists() for path in paths.values()))
        process_ids = {entry["rank"]: entry["pid"] for entry in job.find_processes("worker")}
        for index, fault in enumerate(faults):
            victim = 100 * (index + 1)
            del paths[victim]
            start_time = time.monotonic()
            os.kill(process_ids[victim], fault)
            time.sleep(5)
            notices = [path.read_text().splitlines()[index:] for path in paths.values()]
            if any([int(line.split()[0]) for line in lines] != [victim] for lines in notices):
                raise SystemExit(f"some rank has a false or no death notice for rank {victim}")
            delay = max(float(lines[0].split()[1]) for lines in notices) - start_time
            print(f"rank {fault.name}: all survivors know after {delay:.2f} s; no false death")


SCENARIOS = {
    "gateway-faults": measure_gateway_faults,
    "blocked-rank": measure_blocked_rank,
    "death-notices": measure_death_notices,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--prefix", type=Path, default=Path("build"), help="build or installation directory")
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=SCENARIOS)
    arguments = parser.parse_args()
    for name in arguments.scenarios:
        SCENARIOS[name](arguments.prefix.resolve())


if __name__ == "__main__":
    main()
