#!/usr/bin/env python3
"""Measures a study's master on this machine: its start, restart and memory, and the delay of a reader."""

import argparse
import csv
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
from typing import Any

import psutil

LARGE_STUDY = """table = "events.csv"
[[stage]]
name = "runoff"
command = ["sh", "-c", "echo {rain}; echo {rain} > flow"]
output_column = ["peak=-,shape=scalar"]
output_file = ["flow=flow,store=temporary"]
[[stage]]
name = "flood"
where = ["runoff.peak>10"]
highest = { count = 15, by = ["runoff.peak"], group_by = "year" }
command = ["cp", "{runoff.flow}", "depth"]
output_column = ["depth=depth,shape=scalar"]
[[stage]]
name = "loss"
command = ["echo", "1{flood.depth?}"]
output_column = ["cost=-,shape=scalar"]
[[stage]]
name = "share"
command = ["echo", "{loss.cost}", "{runoff.peak}"]
"""
LINKED_SITES = """[[site]]
name = "home"
workers = 0
[[site]]
name = "away"
workers = 2
[[link]]
sites = ["home", "away"]
emulate = { delay = "40ms" }
"""
ROUND_TRIP_SECONDS = 0.08
CHAIN_LENGTH = 40


def start_study(directory: Path, *options: str) -> "subprocess.Popen[bytes]":
    command = ["metacomm", "run", "--quiet", "--study", "study.toml", "--output", "output", *options]
    return subprocess.Popen(command, cwd=directory)


def wait_for_status(directory: Path, predicate: Callable[[dict[str, Any]], bool]) -> dict[str, Any]:
    path = directory / "output/master_status.json"
    while not path.exists() or not predicate(status := json.loads(path.read_text())):
        time.sleep(0.05)
    return status


def find_master(directory: Path) -> int:
    processes = json.loads((directory / "output/processes.json").read_text())["processes"]
    return next(int(process["pid"]) for process in processes if process["role"] == "master")


def read_peak_mebibytes(pid: int) -> int:
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) // 1024


def cancel_study(directory: Path, process: "subprocess.Popen[bytes]") -> None:
    subprocess.run(["metacomm", "cancel", "output"], cwd=directory, check=True)
    process.wait()


def wait_for_result(directory: Path, earlier: dict[str, Any]) -> dict[str, Any]:
    """Waits until a master other than that of the status `earlier` has planned, and has saved a result."""
    first = wait_for_status(
        directory, lambda now: now["incarnation"] != earlier["incarnation"] and now["stages"]
    )
    return wait_for_status(directory, lambda now: now["saved_count"] > first["saved_count"])


def print_step(name: str, start_time: float, directory: Path) -> None:
    seconds, pid = time.monotonic() - start_time, find_master(directory)
    cpu_seconds = sum(psutil.Process(pid).cpu_times()[:2])
    time.sleep(5)
    print(
        f"{name}: {seconds:.1f} s; master: {cpu_seconds:.1f} s of CPU, {read_peak_mebibytes(pid)} MiB",
        flush=True,
    )


def measure_size(directory: Path, arguments: argparse.Namespace) -> None:
    generator, workers = random.Random(1), f"--workers={arguments.workers}"
    rows = "".join(f"{generator.uniform(0, 100):.3f},{row // 100}\n" for row in range(arguments.rows))
    (directory / "events.csv").write_text("rain,year\n" + rows)
    (directory / "study.toml").write_text(LARGE_STUDY)
    start_time = time.monotonic()
    process = start_study(directory, workers)
    wait_for_status(directory, lambda status: bool(status["stages"]) and status["saved_count"] > 0)
    print_step("first result", start_time, directory)
    status = wait_for_status(
        directory,
        lambda status: all(stage["saved_count"] + stage["provisional_count"] for stage in status["stages"]),
    )
    cancel_study(directory, process)
    subprocess.run([arguments.extend_study_log, "output", str(arguments.saved)], cwd=directory, check=True)

    start_time = time.monotonic()
    process = start_study(directory, workers)
    status = wait_for_result(directory, status)
    print_step("resume", start_time, directory)
    start_time = time.monotonic()
    os.kill(find_master(directory), signal.SIGKILL)
    wait_for_result(directory, status)
    print_step(f"restart with {status['saved_count']} results", start_time, directory)
    cancel_study(directory, process)
    start_time = time.monotonic()
    command = ["metacomm", "export", "output", "--stage=share", "--units=0-9"]
    subprocess.run(command, cwd=directory, check=True, stdout=subprocess.DEVNULL)
    print(f"export of 10 rows: {time.monotonic() - start_time:.1f} s")


def measure_delay(directory: Path) -> None:
    text = 'table = "events.csv"\n'
    for index in range(CHAIN_LENGTH):
        previous = f"{{stage{index - 1}.time}}" if index > 0 else "0"
        text += f'[[stage]]\nname = "stage{index}"\noutput_column = ["time=-,shape=scalar"]\n'
        text += f'command = ["sh", "-c", "date +%s.%4N # {previous}"]\n'
    (directory / "study.toml").write_text(text)
    (directory / "events.csv").write_text("x\n1\n")
    (directory / "sites.toml").write_text(LINKED_SITES)
    start_study(directory, "--config", "sites.toml").wait()
    times = []
    for index in range(CHAIN_LENGTH):
        command = ["metacomm", "export", "output", "--stage", f"stage{index}", "--format", "csv"]
        lines = subprocess.check_output(command, cwd=directory, text=True).splitlines()
        times.append(float(next(csv.DictReader(lines))["time"]))
    delays = [1000 * (end - start - ROUND_TRIP_SECONDS) for start, end in zip(times, times[1:], strict=False)]
    print(f"a round trip plus: median {statistics.median(delays):.0f} ms, maximum {max(delays):.0f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=["size", "delay"])
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--saved", type=int, default=3_000_000, help="the results before the restart")
    parser.add_argument(
        "--extend-study-log", default=Path(__file__).parents[1] / "build/bin/extend_study_log"
    )
    parser.add_argument("--directory", type=Path, help="keeps the files there")
    parser.add_argument("--workers", type=int, default=4)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        if arguments.measurement == "size":
            measure_size(arguments.directory or Path(name), arguments)
        else:
            measure_delay(Path(name))


if __name__ == "__main__":
    main()
