"""Times metacomm.map against Dask, alternately, and checks every result against a serial loop.

Usage: PYTHON -m benchmarks.python_client {landlab,anuga,trivial} [--members N] [--workers N] [--repeat N]

PYTHON needs the wheel, dask, distributed, zstandard, SciPy, Matplotlib and the model. The first two scenarios
run on three sites with packet-level links, which needs root.
"""

import argparse
import concurrent.futures
import functools
import json
import os
import pickle
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy

from ..suite.job import Links, Options
from ..suite.packet_network import ADDRESSES, PacketNetwork
from . import models

SCHEDULER_PORT = 8786
MEMBER_COUNTS = {"landlab": 240, "anuga": 1200, "trivial": 1_000_000}
# Dask would take minutes for as many trivial calls as metacomm needs to reach its rate.
DASK_TRIVIAL_COUNT = 20_000
DASK_SETTINGS = {
    "DASK_DISTRIBUTED__WORKER__PROFILE__ENABLED": "False",
    "DASK_DISTRIBUTED__SCHEDULER__WORKER_SATURATION": "inf",
}


def get_function(scenario: str, directory: Path) -> Callable[[int], Any]:
    if scenario == "anuga":
        return functools.partial(models.replay_anuga, directory=str(directory / "members"))
    return models.run_landlab if scenario == "landlab" else models.add_one


def get_worker_counts(arguments: argparse.Namespace) -> dict[str, int]:
    if arguments.scenario == "trivial":
        return {"x86": arguments.workers}
    # When the links are the limit, workers at the master's site would hide them.
    sites = list(ADDRESSES)[arguments.scenario == "anuga" :]
    return dict.fromkeys(ADDRESSES, 0) | dict.fromkeys(sites, arguments.workers // len(sites))


def run_metacomm(arguments: argparse.Namespace, directory: Path, prefixes: dict[str, list[str]]) -> Any:
    import metacomm

    sites = [
        f'[[site]]\nname = "{site}"\nworkers = {count}\naddress = "{ADDRESSES[site]}"\n'
        f"command_prefix = {json.dumps(prefixes[site])}\n"
        for site, count in get_worker_counts(arguments).items()
    ]
    (directory / "sites.toml").write_text("".join(sites))
    with tempfile.TemporaryDirectory(dir=directory) as output:
        start_time = time.monotonic()
        table = {"index": numpy.arange(arguments.members)}
        function = get_function(arguments.scenario, directory)
        results = metacomm.map(
            function, table, output=output, config=directory / "sites.toml", progress=False
        )
        fields = {name: field[:] for name, field in results.items()}
        return time.monotonic() - start_time, fields


def run_dask(arguments: argparse.Namespace, directory: Path, prefixes: dict[str, list[str]]) -> Any:
    from . import dask_client

    scheduler = f"tcp://{ADDRESSES['x86']}:{SCHEDULER_PORT}"
    commands = [["scheduler", "--host", scheduler, "--no-dashboard"]]
    sites = ["x86"]
    for site, count in get_worker_counts(arguments).items():
        options = [
            "--host",
            ADDRESSES[site],
            "--nthreads",
            "1",
            "--no-dashboard",
            "--no-nanny",
            "--memory-limit",
            "0",
        ]
        commands += [["worker", scheduler, *options]] * count
        sites += [site] * count
    function = get_function(arguments.scenario, directory)
    is_link_bound = arguments.scenario == "anuga"
    if is_link_bound:
        function = functools.partial(dask_client.compress_result, function)
    windows = {
        ADDRESSES[site]: count * (8 if is_link_bound else 2 if site == "x86" else 3)
        for site, count in get_worker_counts(arguments).items()
        if count
    }
    count = min(arguments.members, DASK_TRIVIAL_COUNT)
    start_time = time.monotonic()
    processes = [
        subprocess.Popen([*prefixes[site], sys.executable, "-m", "dask", *command], stderr=subprocess.DEVNULL)
        for site, command in zip(sites, commands, strict=True)
    ]
    try:
        if arguments.scenario == "trivial":  # Its rate is then that of a running cluster.
            dask_client.wait_for_workers(scheduler, len(commands) - 1)
            start_time = time.monotonic()
        results = dask_client.map_with_dask(scheduler, windows, function, count)
        fields = stack_results(list(map(dask_client.expand_result, results)) if is_link_bound else results)
        return time.monotonic() - start_time, fields
    finally:
        for process in processes:
            process.kill()
            process.wait()


def stack_results(results: list[Any]) -> dict[str, numpy.ndarray]:
    if not isinstance(results[0], dict):
        return {"value": numpy.array(results)}
    return {name: numpy.array([result[name] for result in results]) for name in results[0]}


def compute_expected_fields(arguments: argparse.Namespace, directory: Path) -> dict[str, numpy.ndarray]:
    indices = range(arguments.members)
    if arguments.scenario == "trivial":
        return stack_results(list(map(models.add_one, indices)))
    with concurrent.futures.ProcessPoolExecutor(arguments.workers) as executor:
        if arguments.scenario == "anuga":
            (directory / "members").mkdir(exist_ok=True)
            missing = [index for index in indices if not (directory / f"members/{index}.npy").exists()]
            for index, result in zip(missing, executor.map(models.run_anuga, missing), strict=True):
                numpy.save(directory / f"members/{index}.npy", result)
        return stack_results(list(executor.map(get_function(arguments.scenario, directory), indices)))


def compare_systems(arguments: argparse.Namespace, directory: Path) -> None:
    expected_fields = compute_expected_fields(arguments, directory)
    rates: dict[str, list[float]] = {"metacomm": [], "dask": []}
    with PacketNetwork(Links(), Options(arguments.build_directory, directory)) as network:
        prefixes = {site: network.get_command_prefix(site) for site in ADDRESSES}
        for system in list(rates) * arguments.repeat:
            request = pickle.dumps((system, arguments, directory, prefixes))
            command = [*prefixes["x86"], sys.executable, "-m", str(__package__), "--client"]
            initial_link_bytes = sum(network.read_link_bytes().values())
            seconds, fields = pickle.loads(subprocess.check_output(command, input=request))
            count = arguments.members if system == "metacomm" else min(arguments.members, DASK_TRIVIAL_COUNT)
            if any(
                fields[name].tobytes() != values[:count].tobytes() for name, values in expected_fields.items()
            ):
                sys.exit(f"{system} returned wrong results")
            rates[system].append(count / seconds)
            link_bytes = sum(network.read_link_bytes().values()) - initial_link_bytes
            print(
                f"{system}: {count} results in {seconds:.2f} s, {count / seconds:,.1f} per second, "
                f"{link_bytes / 1e6:.1f} MB on all links",
                flush=True,
            )
    print(f"ratio of the medians: {numpy.median(rates['metacomm']) / numpy.median(rates['dask']):.2f}")


def main() -> None:
    if sys.argv[1:] == ["--client"]:
        system, *request = pickle.load(sys.stdin.buffer)
        pickle.dump((run_metacomm if system == "metacomm" else run_dask)(*request), sys.stdout.buffer)
        return
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=MEMBER_COUNTS)
    parser.add_argument("--members", type=int)
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--repeat", type=int, default=3)
    parser.add_argument("--build-directory", type=Path, default=Path("build").absolute())
    parser.add_argument("--directory", type=Path, help="keeps the ANUGA members between calls")
    arguments = parser.parse_args()
    arguments.members = arguments.members or MEMBER_COUNTS[arguments.scenario]
    os.environ.update(OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1", **DASK_SETTINGS)
    with tempfile.TemporaryDirectory() as path:
        compare_systems(arguments, Path(arguments.directory or path).absolute())


if __name__ == "__main__":
    main()
