"""Times `metacomm summarize` against xarray with Dask on the exported file, and compares their statistics.

Usage: PYTHON -m benchmarks.python_client.summarize DIRECTORY [--members N] [--side N] [--repeat N]

The defaults write 20 GB of float32 depth grids to DIRECTORY, and as much again for the export and for the
temporary copy. PYTHON needs the wheel, xarray, netCDF4, dask and distributed.
"""

import argparse
import logging
import os
import subprocess
import sys
import time
from pathlib import Path

import metacomm
import numpy
import xarray

QUANTILES = [0.05, 0.5, 0.95]
THRESHOLD = 0.1
CHUNK_SIZE = 256 << 20
SCHEDULERS = ["threads", "processes"]


def make_depth(index: int, side: int) -> dict[str, numpy.ndarray]:
    """A valley that is dry in about half of its cells."""
    random = numpy.random.default_rng(index)
    terrain = numpy.abs(numpy.linspace(-2, 2, side, dtype="f4"))
    depth = numpy.float32(random.lognormal(0, 0.4)) - terrain + 0.2 * random.random((side, side), "f4")
    return {"depth": depth.clip(0)}


def summarize_with_xarray(path: Path, output_path: Path, scheduler: str) -> None:
    """Quantiles need all members of a cell in one chunk. skipna=False avoids the far slower nanquantile."""
    depth = xarray.open_dataset(path, mask_and_scale=False)["depth"]
    row_count = max(CHUNK_SIZE // depth[:, 0].nbytes, 1)
    depth = depth.chunk({"realization": -1, depth.dims[1]: row_count})
    options = {"dim": "realization", "skipna": False}
    statistics = {
        "depth_count": depth.count("realization"),
        "depth_mean": depth.mean(**options, dtype="f8"),  # type: ignore[arg-type]
        "depth_standard_deviation": depth.std(**options, dtype="f8"),  # type: ignore[arg-type]
        "depth_minimum": depth.min(**options),  # type: ignore[arg-type]
        "depth_maximum": depth.max(**options),  # type: ignore[arg-type]
        "depth_quantile": depth.quantile(QUANTILES, **options),  # type: ignore[arg-type]
        "depth_exceedance": (depth > THRESHOLD).mean("realization"),
    }
    if scheduler == "threads":
        xarray.Dataset(statistics).compute().to_netcdf(output_path)
        return
    from distributed import Client

    # Threads share one lock on the HDF5 library; processes read in parallel.
    with Client(threads_per_worker=1, memory_limit=0, dashboard_address=None, silence_logs=logging.CRITICAL):
        xarray.Dataset(statistics).compute().to_netcdf(output_path)


def time_command(name: str, command: list[object]) -> None:
    start_time = time.monotonic()
    _, status, usage = os.wait4(subprocess.Popen(list(map(str, command))).pid, 0)
    if status != 0:
        sys.exit(f"{name} failed")
    seconds, cpu_seconds = time.monotonic() - start_time, usage.ru_utime + usage.ru_stime
    print(f"{name}: {seconds:.1f} s, {cpu_seconds:.0f} s of CPU, {usage.ru_maxrss / 1e6:.2f} GB", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--members", type=int, default=50_000)
    parser.add_argument("--side", type=int, default=316)
    parser.add_argument("--repeat", type=int, default=3)
    parser.add_argument("--schedulers", nargs="+", choices=SCHEDULERS, default=SCHEDULERS, help="of Dask")
    parser.add_argument("--run-xarray", choices=SCHEDULERS, help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    run, export, summary, peer = (
        arguments.directory / name for name in ("run", "run.nc", "summary.nc", "peer.nc")
    )
    if arguments.run_xarray:
        return summarize_with_xarray(export, peer, arguments.run_xarray)
    metacomm.map(make_depth, {"index": range(arguments.members)}, shared={"side": arguments.side}, output=run)
    command: list[object] = [sys.executable, "-m", "metacomm"]
    if not export.exists():
        time_command("export", [*command, "export", run, "--output", export])
    options = ["--field", "depth", "--quantiles", "5,50,95", "--exceedance", THRESHOLD, "--output", summary]
    for _ in range(arguments.repeat):
        time_command("metacomm", [*command, "summarize", run, *options])
        for scheduler in arguments.schedulers:
            peer_command = [sys.executable, __file__, arguments.directory, "--run-xarray", scheduler]
            time_command(f"xarray with {scheduler}", peer_command)
    actual = xarray.load_dataset(summary)
    for name, expected in xarray.load_dataset(peer).items():
        numpy.testing.assert_allclose(
            actual[name].squeeze(), expected, rtol=1e-5, atol=1e-7, err_msg=str(name)
        )


if __name__ == "__main__":
    main()
