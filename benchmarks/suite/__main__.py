"""Runs ensemble benchmarks, checks every result, and prints each figure with its goal."""

import argparse
import dataclasses
import json
import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

from .fault_scenarios import FAULT_SCENARIOS
from .host_scenarios import HOST_SCENARIOS
from .job import Options
from .link_fidelity import run_link_fidelity
from .peer_runner import PEER_NAMES
from .record import BenchmarkError
from .scale_scenarios import SCALE_SCENARIOS
from .throughput_scenarios import THROUGHPUT_SCENARIOS

SCENARIOS = THROUGHPUT_SCENARIOS | FAULT_SCENARIOS | SCALE_SCENARIOS | HOST_SCENARIOS
SCENARIOS["link-fidelity"] = run_link_fidelity
GROUPS = {"throughput": list(THROUGHPUT_SCENARIOS), "faults": list(FAULT_SCENARIOS)}
REPORT_VERSION = 1


def parse_peers(text: str) -> tuple[str, ...]:
    peers = () if text == "none" else tuple(text.split(","))
    if not set(peers) <= set(PEER_NAMES):
        raise argparse.ArgumentTypeError(f"expected none or some of {','.join(PEER_NAMES)}; got {text!r}")
    return peers


def resolve_path(text: str) -> Path:
    return Path(text).resolve()


def parse_arguments() -> argparse.Namespace:
    descriptions = [f"  {name:<20} {scenario.__doc__}" for name, scenario in SCENARIOS.items()]
    parser = argparse.ArgumentParser(
        prog="python3 -m benchmarks.suite",
        description=__doc__,
        epilog="\n".join(["scenarios (groups: throughput, faults):", *descriptions]),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add = parser.add_argument
    add("scenarios", nargs="*", metavar="SCENARIO")
    add("--build-directory", type=resolve_path, default="build", help="built with METACOMM_BUILD_TESTS=ON")
    add(
        "--scratch-directory", type=resolve_path, default=tempfile.gettempdir(), help="on the disk to measure"
    )
    add("--scale", type=float, default=1, help="multiplies the length of the runs")
    add("--repeat", type=int, default=1, help="repetitions; metacomm and its peers alternate")
    add(
        "--peers",
        type=parse_peers,
        default="tcp",
        help=f"none, or some of {','.join(PEER_NAMES)} (default tcp)",
    )
    add("--peer-prefix", type=resolve_path, help="the conda environment with Dask and Work Queue")
    add(
        "--tune-peers",
        dest="should_tune_peers",
        action="store_true",
        help="try several settings of each peer",
    )
    add(
        "--emulate-links",
        dest="should_emulate_links",
        action="store_true",
        help="never use the packet-level link",
    )
    add(
        "--keep-output",
        dest="should_keep_output",
        action="store_true",
        help="keep the directories of the runs",
    )
    add("--forcing", dest="forcing_path", type=resolve_path, help="daily CSV instead of stochastic weather")
    add("--rainfall-sigma", type=float, default=0, help="gives each member its own rainfall")
    add("--seed", type=int, default=1, help="of the data and the faults; each repetition adds 1")
    add("--workers", dest="worker_limit", type=int, help="number of workers of design-target and hosts-*")
    add("--json", type=Path, help="adds the figures to this report")
    add("--plot", type=Path, help="plots the report as PNG or SVG")
    arguments = parser.parse_args()
    arguments.scenarios = [name for entry in arguments.scenarios for name in GROUPS.get(entry, [entry])]
    if unknown_names := set(arguments.scenarios) - set(SCENARIOS):
        parser.error(f"unknown scenario {', '.join(sorted(unknown_names))}; --help lists them")
    if not arguments.scenarios and not (arguments.json and arguments.plot):
        parser.error("name a scenario, or give --json and --plot")
    if not arguments.scale > 0:
        parser.error(f"--scale must be positive, got {arguments.scale}")
    if {"dask", "workqueue"} & set(arguments.peers) and not arguments.peer_prefix:
        parser.error("the peers dask and workqueue need --peer-prefix")
    return arguments


def run_scenario(name: str, options: Options) -> dict[str, Any]:
    load = os.getloadavg()[0]
    print(f"{name} (scale {options.scale:g}, load {load:.1f}): {SCENARIOS[name].__doc__}", flush=True)
    run: dict[str, Any] = {
        "scenario": name,
        "scale": options.scale,
        "seed": options.seed,
        "initial_load": load,
    }
    run |= {"figures": [], "error": None}
    try:
        for figure in SCENARIOS[name](options):
            print(figure.format_line(), flush=True)
            run["figures"].append(dataclasses.asdict(figure))
    except (BenchmarkError, subprocess.SubprocessError, OSError) as error:
        print(f"  FAILED: {error}", flush=True)
        run["error"] = str(error)
    return run


def main() -> int:
    """Returns 1 if a run failed or a result was wrong. A missed goal is only reported."""
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    options = Options(**{field.name: getattr(arguments, field.name) for field in dataclasses.fields(Options)})
    options.scratch_directory.mkdir(parents=True, exist_ok=True)
    runs = (
        json.loads(arguments.json.read_text())["runs"] if arguments.json and arguments.json.exists() else []
    )
    has_failure = False
    for repetition in range(arguments.repeat):
        for name in arguments.scenarios:
            runs.append(run_scenario(name, dataclasses.replace(options, seed=options.seed + repetition)))
            has_failure |= runs[-1]["error"] is not None
            if arguments.json:
                arguments.json.write_text(
                    json.dumps({"version": REPORT_VERSION, "runs": runs}, indent=1) + "\n"
                )
    if arguments.plot:
        from .plot import write_plot  # Only this needs matplotlib.

        write_plot(runs, arguments.plot)
    return int(has_failure)


if __name__ == "__main__":
    sys.exit(main())
