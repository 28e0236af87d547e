"""Processor seconds per GB of model files, to read grids with output_reader, NumPy, GDAL and netCDF4."""

import argparse
import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import netCDF4
import numpy
from osgeo import gdal

SIDE_LENGTH = 2240
FILE_COUNT = 3
ROUND_COUNT = 4
DEFLATE_OPTIONS = ["COMPRESS=DEFLATE", "PREDICTOR=3", "TILED=YES"]


def make_depths(seed: int) -> Any:
    """Returns the water depths on a random terrain, half of which is dry."""
    generator = numpy.random.default_rng(seed)
    shape = (SIDE_LENGTH, SIDE_LENGTH)
    frequencies = numpy.hypot(
        numpy.fft.fftfreq(SIDE_LENGTH, 1.0)[:, None], numpy.fft.rfftfreq(SIDE_LENGTH, 1.0)
    )
    spectrum = numpy.fft.rfft2(generator.standard_normal(shape)) / (frequencies + 1 / SIDE_LENGTH) ** 1.8
    terrain = numpy.fft.irfft2(spectrum, shape)
    return numpy.maximum((numpy.median(terrain) - terrain) / terrain.std(), 0).astype("float32")


def write_ascii(number_format: str, path: Path, depths: Any) -> None:
    header = (
        f"ncols {SIDE_LENGTH}\nnrows {SIDE_LENGTH}\nxllcorner 0\nyllcorner 0\ncellsize 10\nNODATA_value -9999"
    )
    numpy.savetxt(path, numpy.where(depths > 0, depths, -9999), number_format, header=header, comments="")


def write_geotiff(options: list[str], path: Path, depths: Any) -> None:
    image = gdal.GetDriverByName("GTiff").Create(
        str(path), SIDE_LENGTH, SIDE_LENGTH, 1, gdal.GDT_Float32, options
    )
    image.GetRasterBand(1).SetNoDataValue(-9999)
    image.GetRasterBand(1).WriteArray(depths)


def write_netcdf(file_format: Any, is_deflated: bool, path: Path, depths: Any) -> None:
    with netCDF4.Dataset(path, "w", format=file_format) as file:
        for name in "yx":
            file.createDimension(name, SIDE_LENGTH)
        file.createVariable("depth", "f4", ("y", "x"), zlib=is_deflated, complevel=1)[:] = depths


def read_ascii(path: Path) -> Any:
    return numpy.loadtxt(path, skiprows=6)


def read_geotiff(path: Path) -> Any:
    return gdal.Open(str(path)).ReadAsArray()


def read_netcdf(is_masked: bool, path: Path) -> Any:
    with netCDF4.Dataset(path) as file:
        file.set_auto_mask(is_masked)
        return file["depth"][:]


ASCII_PEERS = {"NumPy": read_ascii}
GEOTIFF_PEERS = {"GDAL": read_geotiff}
# Like the reader, netCDF4 looks for missing values by default.
NETCDF_PEERS = {"netCDF4": partial(read_netcdf, True), "netCDF4, unmasked": partial(read_netcdf, False)}
FORMATS: dict[str, tuple[Callable[[Path, Any], None], dict[str, Any]]] = {
    "fixed.asc": (partial(write_ascii, "%.4f"), ASCII_PEERS),
    "exponent.asc": (partial(write_ascii, "%.6e"), ASCII_PEERS),
    "plain.tif": (partial(write_geotiff, []), GEOTIFF_PEERS),
    "deflated.tif": (partial(write_geotiff, DEFLATE_OPTIONS), GEOTIFF_PEERS),
    "classic.nc": (partial(write_netcdf, "NETCDF3_64BIT_OFFSET", False), NETCDF_PEERS),
    "plain.nc": (partial(write_netcdf, "NETCDF4", False), NETCDF_PEERS),
    "deflated.nc": (partial(write_netcdf, "NETCDF4", True), NETCDF_PEERS),
}


def measure_peer(read_grid: Callable[[Path], Any], paths: list[Path]) -> float:
    read_grid(paths[0])
    start_time = time.process_time()
    for path in paths:
        read_grid(path)
    return time.process_time() - start_time


def measure_reader(executable: Path, results: set[str], paths: list[Path]) -> float:
    command = [str(executable), "", paths[0].name, *(path.name for path in paths)]
    *lines, seconds = subprocess.check_output(command, cwd=paths[0].parent, text=True).splitlines()
    results.update(lines)
    return float(seconds)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks.tables.grid_cost", description=__doc__)
    parser.add_argument("readers", nargs="+", type=Path, help="builds of output_reader")
    parser.add_argument("--formats", nargs="+", choices=FORMATS, default=list(FORMATS))
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    gdal.UseExceptions()
    grids = [make_depths(seed) for seed in range(FILE_COUNT)]
    for name in arguments.formats:
        write_grid, peers = FORMATS[name]
        with tempfile.TemporaryDirectory() as directory:
            paths = [Path(directory, f"{index}-{name}") for index in range(FILE_COUNT)]
            for path, depths in zip(paths, grids, strict=True):
                write_grid(path, depths)
            paths *= 1 if name.endswith(".asc") else ROUND_COUNT
            results: set[str] = set()
            contenders = {peer: partial(measure_peer, read_grid) for peer, read_grid in peers.items()}
            for reader in arguments.readers:
                contenders[str(reader)] = partial(measure_reader, reader.resolve(), results)
            gigabytes = sum(map(os.path.getsize, paths)) / 1e9
            costs: dict[str, list[float]] = {contender: [] for contender in contenders}
            for _ in range(arguments.repeats):
                for contender, measure in contenders.items():
                    costs[contender].append(measure(paths) / gigabytes)
        if len(results) != FILE_COUNT or any(len(result.split()) != 2 for result in results):
            raise SystemExit(f"the readers fail or disagree: {sorted(results)}")
        peer_cost = statistics.median(costs[next(iter(peers))])
        for contender, values in costs.items():
            ratio = statistics.median(values) / peer_cost
            print(
                f"{name:13} {contender:36} {ratio:6.2f}x ",
                ", ".join(f"{value:.2f}" for value in values),
                flush=True,
            )


if __name__ == "__main__":
    main()
