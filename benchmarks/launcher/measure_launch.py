"""Times the start of a local job, the restart of killed workers, and the stop after SIGINT.

Usage: measure_launch.py [--metacomm PATH] [--workers N] [--sites N] -- PROGRAM ARGUMENT...

PROGRAM must run for longer than the measurement. With --no-library it may be any command, such as `sleep`,
which leaves only the launcher's own cost.
"""

import argparse
import contextlib
import json
import os
import random
import signal
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import psutil

TIMEOUT_SECONDS = 120
KILL_COUNT = 20


def measure_wait(is_done: Callable[[], object], start_time: float, interval: float = 0.02) -> float:
    """Returns the seconds from start_time, a Unix time, until is_done returns a true value."""
    while True:
        with contextlib.suppress(FileNotFoundError):
            if is_done():
                return time.time() - start_time
        if time.time() - start_time > TIMEOUT_SECONDS:
            raise TimeoutError("the job did not reach the expected state")
        time.sleep(interval)


def read_workers(output: Path) -> dict[int, dict]:
    processes = json.loads((output / "processes.json").read_text())["processes"]
    return {entry["rank"]: entry for entry in processes if entry["role"] == "worker"}


def count_connected_workers(output: Path) -> int:
    return sum(
        site["worker_count"] for site in json.loads((output / "master_status.json").read_text())["sites"]
    )


def measure_restart(output: Path, victim: dict) -> float:
    """Returns the seconds from a kill until the agent begins the next incarnation."""
    kill_time = time.time()
    os.kill(victim["pid"], signal.SIGKILL)
    rank = victim["rank"]
    measure_wait(lambda: read_workers(output).get(rank, victim)["pid"] != victim["pid"], kill_time)
    return read_workers(output)[rank]["incarnation"] * 1e-6 - kill_time  # An incarnation is a Unix time.


def report_daemons(launcher: subprocess.Popen) -> None:
    names = {"agent", "supervisor"}
    daemons = []
    for process in psutil.Process(launcher.pid).children(recursive=True):
        with contextlib.suppress(psutil.NoSuchProcess):
            if names & set(process.cmdline()[1:2]):
                daemons.append(process)
    memory = sum(process.memory_full_info().pss for process in daemons)
    cpu_seconds = sum(sum(process.cpu_times()[:2]) for process in daemons)
    print(f"{len(daemons)} launcher processes: {memory / 1e6:.0f} MB, {cpu_seconds:.2f} CPU s")


def measure_job(arguments: argparse.Namespace, directory: Path) -> None:
    site_size = arguments.workers // arguments.sites
    worker_count = site_size * arguments.sites
    configuration, output = directory / "job.toml", directory / "output"
    configuration.write_text(
        "".join(f'[[site]]\nname = "s{index}"\nworkers = {site_size}\n' for index in range(arguments.sites))
    )
    command = [arguments.metacomm, "run", "--quiet", "--config", configuration, "--output", output, "--"]
    start_time = time.time()
    launcher = subprocess.Popen(command + arguments.program, stdin=subprocess.DEVNULL)
    try:
        measure_wait(lambda: len(read_workers(output)) == worker_count, start_time)
        workers = list(read_workers(output).values())
        last_start_time = max(worker["incarnation"] for worker in workers) * 1e-6
        print(f"{worker_count} workers started: {last_start_time - start_time:.2f} s")
        if not arguments.no_library:
            seconds = measure_wait(lambda: count_connected_workers(output) == worker_count, start_time)
            print(f"all in the master's status: {seconds:.2f} s")
        delays = [1000 * measure_restart(output, victim) for victim in random.sample(workers, KILL_COUNT)]
        print(f"kill to restart: median {statistics.median(delays):.1f} ms, maximum {max(delays):.1f} ms")
        report_daemons(launcher)
    finally:
        stop_time = time.time()
        launcher.send_signal(signal.SIGINT)
        launcher.wait()
    print(f"stop: {time.time() - stop_time:.2f} s")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--metacomm", default="metacomm")
    parser.add_argument("--workers", type=int, default=640)
    parser.add_argument("--sites", type=int, default=4)
    parser.add_argument("--no-library", action="store_true")
    parser.add_argument("program", nargs="+")
    with tempfile.TemporaryDirectory() as directory:
        measure_job(parser.parse_args(), Path(directory))


if __name__ == "__main__":
    main()
