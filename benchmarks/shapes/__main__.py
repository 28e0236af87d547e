"""Runs random shapes of about 30 s on real processes, and compares each makespan with its bound."""

import argparse
import array
import itertools
import json
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

Shape = dict[str, Any]

MIN_SECONDS, MAX_SECONDS = 20, 40
# The bound leaves out the processor time for moving bytes, which all sites take from one machine here.
MAX_TOTAL_SIZE = 2e9


def draw_shapes(build_directory: Path, first_seed: int) -> Iterator[Shape]:
    for seed in itertools.count(first_seed):
        command = [str(build_directory / "bin/shape_sweep"), "--first-seed", str(seed), "--print-shape"]
        shape: Shape = json.loads(subprocess.check_output(command))
        total_size = sum(unit[1] + unit[2] for unit in shape["units"])
        total_size += shape["shared_input_size"] * sum(site["worker_count"] for site in shape["sites"])
        if MIN_SECONDS <= shape["bound"] <= MAX_SECONDS and total_size <= MAX_TOTAL_SIZE:
            yield shape | {"seed": seed}


def format_configuration(sites: list[Shape]) -> str:
    text = "".join(
        f'[[site]]\nname = "s{index}"\nworkers = {site["worker_count"]}\n' for index, site in enumerate(sites)
    )
    for first, second in itertools.combinations(range(len(sites)), 2):
        # The bound has no detours, so the links between the other sites are the slowest possible.
        bit_rate = 8 * sites[second]["bytes_per_second"] if first == 0 else 256e3
        emulate = f'bandwidth = "{bit_rate / 1e3:.0f}kbit/s", delay = "{1e3 * sites[second]["delay"]:.0f}ms"'
        text += f'[[link]]\nsites = ["s{first}", "s{second}"]\nemulate = {{ {emulate} }}\n'
    return text


def measure_share(shape: Shape, prefix: Path, program: Path) -> float:
    with tempfile.TemporaryDirectory(prefix="metacomm-shape-") as name:
        directory = Path(name)
        (directory / "sites.toml").write_text(format_configuration(shape["sites"]))
        (directory / "units").write_bytes(array.array("d", itertools.chain(*shape["units"])).tobytes())
        arguments = ["units", len(shape["units"]), shape["round_count"], shape["shared_input_size"]]
        arguments += [site["slowdown"] for site in shape["sites"]]
        metacomm = prefix / "bin/metacomm"
        command = [metacomm, "run", "--quiet", "--config", "sites.toml", "--output", "output", "--", program]
        start_time = time.time()
        subprocess.run(list(map(str, command + arguments)), cwd=directory, check=True)
        status = json.loads(subprocess.check_output([metacomm, "status", "output", "--json"], cwd=directory))
    seconds = status["last_saved_at"] - start_time
    share: float = min(shape["bound"] / seconds, 1)
    print(f"seed {shape['seed']}: {share:.1%} ({seconds:.1f} s); {shape['description']}", flush=True)
    return share


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build-directory", type=Path, default=Path("build"))
    parser.add_argument("--prefix", type=Path, help="the installation to measure; default: the build's stage")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--shape-count", type=int, default=30)
    parser.add_argument("--parallel", type=int, default=1, help="shapes that run at the same time")
    options = parser.parse_args()
    prefix = (options.prefix or options.build_directory / "stage").resolve()
    shapes = list(
        itertools.islice(draw_shapes(options.build_directory, options.first_seed), options.shape_count)
    )
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(options.parallel) as executor:
        program = Path(directory) / "shape_workload"
        source = Path(__file__).with_name("shape_workload.c")
        subprocess.run([prefix / "bin/mpicc.metacomm", "-O2", source, "-o", program], check=True)
        shares = list(executor.map(lambda shape: measure_share(shape, prefix, program), shapes))
    print(f"share of the bound: median {statistics.median(shares):.1%}, worst {min(shares):.1%}")


if __name__ == "__main__":
    main()
