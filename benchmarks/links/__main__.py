"""Measures the links between gateways: rate, delay of small messages and recovery."""

import argparse
import os
import shutil
import signal
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from benchmarks.links.scenarios import SCENARIOS
from benchmarks.links.testbed import Testbed


def run_scenario(name: str, binaries: Path, kept_directory: Path | None) -> str:
    network, measure = SCENARIOS[name]
    if network.emulator == "packet" and os.geteuid() != 0:
        return f"{name}: skipped, because the packet emulator needs root"
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="metacomm-links-")))
        if kept_directory:
            stack.callback(
                shutil.copytree,
                directory,
                kept_directory / name,
                ignore=shutil.ignore_patterns("*.sock"),
                dirs_exist_ok=True,
            )
        figures = measure(Testbed(stack, binaries, directory, network))
    return f"{name}: " + ", ".join(f"{label} = {value:.2f}" for label, value in figures.items())


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks.links", description=__doc__)
    parser.add_argument("scenarios", nargs="*", metavar="SCENARIO", help=f"default: {', '.join(SCENARIOS)}")
    parser.add_argument("--build-directory", type=Path, default=Path("build"))
    parser.add_argument("--jobs", type=int, default=1, help="scenarios that run at the same time")
    parser.add_argument("--keep", type=Path, metavar="DIR", help="copy the gateways' output to DIR")
    arguments = parser.parse_args()
    if unknown_names := set(arguments.scenarios) - set(SCENARIOS):
        parser.error(f"unknown scenarios: {', '.join(sorted(unknown_names))}")
    # The running scenarios then finish and remove their processes and namespaces.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    binaries = arguments.build_directory.resolve() / "bin"
    with ThreadPoolExecutor(arguments.jobs) as pool:
        for line in pool.map(
            lambda name: run_scenario(name, binaries, arguments.keep), arguments.scenarios or SCENARIOS
        ):
            print(line, flush=True)


if __name__ == "__main__":
    main()
