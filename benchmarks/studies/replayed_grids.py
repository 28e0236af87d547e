"""Times the maps of replayed depth grids from two remote sites, and checks them against NumPy.

`study` folds them at the sites. `table` sends them to the master and then runs `summarize`, as release 0.4.0
must. Prints a line of JSON.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import netCDF4
import numpy

THRESHOLDS = [0.15, 0.5, 1, 2]
REMOTE_SITES = {"legacy": "ppc32", "arm": "aarch64"}
POLL_SECONDS = 0.5


def write_files(directory: Path, grids: list[numpy.ndarray], options: argparse.Namespace) -> numpy.ndarray:
    """Returns the scale of each member."""
    for index, grid in enumerate(grids):
        grid.tofile(directory / f"{index}.bin")
    scales = numpy.random.default_rng(options.seed).uniform(0.7, 1.3, options.members).astype(numpy.float32)
    rows = [f"{directory}/{row % len(grids)}.bin,{scale:.9g}\n" for row, scale in enumerate(scales)]
    (directory / "events.csv").write_text("grid,scale\n" + "".join(rows))
    text = '[[site]]\nname = "home"\nworkers = 0\n'
    for name, abi in REMOTE_SITES.items():
        text += f'[[site]]\nname = "{name}"\nabi = "{abi}"\nworkers = {options.workers}\n'
    for name in REMOTE_SITES:
        text += f'[[link]]\nsites = ["home", "{name}"]\n'
        text += f'emulate = {{ bandwidth = "{options.bandwidth}", delay = "80ms" }}\n'
    (directory / "sites.toml").write_text(text)
    source = Path(__file__).with_name("replay_member.c")
    subprocess.run(["cc", "-O2", source, "-o", directory / "replay_member"], check=True)
    return scales


def run_job(directory: Path, metacomm: Path, arguments: list[str], member_count: int) -> dict[str, Any]:
    """The links' bytes are those of the last sample, at most POLL_SECONDS before the end."""
    command = [str(metacomm), "run", "--config", "sites.toml", "--output", "output", *arguments]
    link_bytes = earlier_bytes = 0
    with (
        (directory / "run.log").open("w") as log,
        subprocess.Popen(command, cwd=directory, stdout=log, stderr=log) as job,
    ):
        while job.poll() is None:
            time.sleep(POLL_SECONDS)
            status_path = directory / "output/master_status.json"
            query = subprocess.run([metacomm, "testbed", "status", status_path.parent], capture_output=True)
            if query.returncode == 0:
                link_bytes = sum(link["wire_bytes"] for link in json.loads(query.stdout)["links"])
            if status_path.exists() and json.loads(status_path.read_text())["saved_count"] < member_count:
                earlier_bytes = link_bytes
    if job.returncode != 0:
        raise RuntimeError((directory / "run.log").read_text()[-1000:])
    return {"link_bytes": link_bytes, "link_bytes_after_last_member": link_bytes - earlier_bytes}


def compute_maps(directory: Path, shape: tuple[int, ...], options: argparse.Namespace) -> dict[str, Any]:
    """Leaves them in maps.nc."""
    metacomm = options.prefix.resolve() / "bin/metacomm"
    command = [str(directory / "replay_member"), "{grid}", "{scale}", "{unit_id}", str(options.seconds)]
    output = f"depth=depth.bin,format=raw,type=float,shape={'x'.join(map(str, shape))}"
    if options.mode == "table":
        arguments = ["--table", "events.csv", "--output-array", output, "--", *command]
        figures = run_job(directory, metacomm, arguments, options.members)
        arguments = [
            "--field",
            "depth",
            "--exceedance",
            ",".join(map(str, THRESHOLDS)),
            "--output",
            "maps.nc",
        ]
        subprocess.run([metacomm, "summarize", "output", *arguments], cwd=directory, check=True)
        return figures
    (directory / "study.toml").write_text(
        f'table = "events.csv"\n[[stage]]\nname = "flood"\ncommand = {json.dumps(command)}\n'
        f'output_array = ["{output},store=temporary"]\n'
        f'[[summary]]\nname = "hazard"\nfield = "flood.depth"\nexceedance = {THRESHOLDS}\n'
        + "".join(f"{line}\n" for line in options.summary_key)
    )
    figures = run_job(directory, metacomm, ["--study", "study.toml"], options.members)
    (directory / "output/summaries/hazard.nc").rename(directory / "maps.nc")
    return figures


def add_noise(depths: numpy.ndarray, seed: int) -> numpy.ndarray:
    """As replay_member.c does."""
    states = numpy.arange(depths.size, dtype=numpy.uint32) + numpy.uint32(seed * 0x9E3779B9 % 2**32)
    states *= numpy.uint32(0x85EBCA6B)
    states ^= states >> numpy.uint32(13)
    states *= numpy.uint32(0xC2B2AE35)
    bits = depths.view(numpy.uint32)
    return numpy.where(bits != 0, bits ^ (states >> 25).reshape(bits.shape), bits).view(numpy.float32)


def verify_maps(path: Path, grids: list[numpy.ndarray], scales: numpy.ndarray) -> None:
    total, maximum = numpy.zeros(grids[0].shape), numpy.zeros(grids[0].shape)
    counts = numpy.zeros((len(THRESHOLDS), *grids[0].shape), int)
    for row, scale in enumerate(scales):
        depths = add_noise(grids[row % len(grids)] * scale, row)
        total += depths
        maximum = numpy.maximum(maximum, depths)
        counts += depths > numpy.array(THRESHOLDS, numpy.float32)[:, None, None]
    with netCDF4.Dataset(path) as dataset:
        dataset.set_auto_mask(False)
        numpy.testing.assert_allclose(dataset["depth_mean"][...], total / len(scales), rtol=1e-9)
        numpy.testing.assert_array_equal(dataset["depth_maximum"][...], maximum)
        numpy.testing.assert_allclose(dataset["depth_exceedance"][...], counts / len(scales), rtol=1e-9)


def verify_ranks(path: Path, grids: list[numpy.ndarray], scales: numpy.ndarray) -> None:
    with netCDF4.Dataset(path) as dataset:
        if "rank" not in dataset.variables:
            return
        ranks = dataset["rank"][...]
        largest = numpy.zeros((max(ranks), *grids[0].shape), numpy.float32)
        for row, scale in enumerate(scales):
            depths = add_noise(grids[row % len(grids)] * scale, row)
            for values in largest:
                values[...], depths = numpy.maximum(values, depths), numpy.minimum(values, depths)
        numpy.testing.assert_array_equal(dataset["depth_largest"][...], largest[ranks - 1])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mode", choices=["study", "table"])
    parser.add_argument("grids", nargs="+", type=Path, help=".npy files of one shape, without missing values")
    parser.add_argument("--members", type=int, default=1400)
    parser.add_argument("--workers", type=int, default=16, help="at each remote site")
    parser.add_argument("--seconds", type=float, default=1, help="of each member")
    parser.add_argument("--bandwidth", default="20Mbit/s")
    parser.add_argument("--summary-key", action="append", default=[], help="a further line of [[summary]]")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--prefix", type=Path, default=Path(__file__).parents[2] / "build/stage")
    options = parser.parse_args()
    grids = [numpy.load(path).astype(numpy.float32) for path in options.grids]
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = Path(temporary_directory)
        scales = write_files(directory, grids, options)
        start_time = time.monotonic()
        figures = compute_maps(directory, grids[0].shape, options)
        figures["seconds"] = round(time.monotonic() - start_time, 1)
        verify_maps(directory / "maps.nc", grids, scales)
        verify_ranks(directory / "maps.nc", grids, scales)
    figures["computing_seconds"] = options.members * options.seconds / (options.workers * len(REMOTE_SITES))
    print(json.dumps({"mode": options.mode, "members": options.members} | figures))
    return 0


if __name__ == "__main__":
    sys.exit(main())
