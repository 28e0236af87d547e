"""Writes an ensemble of files from models and writers on which the codec was not tuned.

Usage: generate_held_out.py MEMBER_COUNT OUTPUT_DIRECTORY
SWMM runs the catchment of examples/table_ensemble. A snow and bucket model gives series at 6 gauges, and a
diffusive-wave model gives grids; their members have their own rainfall. The conda-forge packages are swmm-
toolkit, libgdal-core, netcdf4 and pandas.
"""

import csv
import gzip
import multiprocessing
import subprocess
import sys
from pathlib import Path

import netCDF4
import numpy
import pandas

EXAMPLE_DIRECTORY = Path(__file__).resolve().parents[2] / "examples/table_ensemble"
DAY_COUNT, GAUGE_COUNT = 2000, 6
GRID_SHAPE = (90, 110)


def simulate_flows(generator: numpy.random.Generator) -> numpy.ndarray:
    weather = numpy.random.default_rng(1000000)
    shape = (DAY_COUNT, GAUGE_COUNT)
    rainfall = weather.gamma(0.3, 9, (DAY_COUNT, 1)) * weather.lognormal(0, 0.4, shape)
    rainfall *= generator.lognormal(0, 0.2, (DAY_COUNT, 1))
    temperatures = 6 - 12 * numpy.cos(numpy.arange(DAY_COUNT) / 58.13) + weather.normal(0, 3, DAY_COUNT)
    melt_rate, capacity, fast_rate, slow_rate = generator.uniform([2, 80, 0.1, 0.01], [5, 300, 0.4, 0.05])
    snow, soil, fast, slow = numpy.full((4, GAUGE_COUNT), 30.0)
    flows = numpy.empty(shape)
    for day, temperature in enumerate(temperatures):
        snow += rainfall[day]
        water = numpy.minimum(snow, max(temperature, 0) * (melt_rate + rainfall[day]))
        snow -= water
        runoff = water * numpy.minimum(soil / capacity, 1) ** 2
        soil += water - runoff - 0.2 * max(temperature, 0) * soil / capacity
        fast, slow = (1 - fast_rate) * fast + 0.6 * runoff, (1 - slow_rate) * slow + 0.4 * runoff
        flows[day] = (fast_rate * fast + slow_rate * slow) * 3.0 ** numpy.arange(GAUGE_COUNT)
    return flows


def simulate_depths(generator: numpy.random.Generator) -> numpy.ndarray:
    """Returns 4 time steps."""
    terrain = numpy.random.default_rng(1000001).normal(0, 0.03, GRID_SHAPE).cumsum(0).cumsum(1)
    conductance, infiltration = generator.uniform([0.05, 0.0005], [0.2, 0.002])
    depth, depths = numpy.zeros(GRID_SHAPE), []
    for _ in range(4):
        rainfall = numpy.kron(generator.lognormal(-6, 0.3, (3, 2)), numpy.ones((30, 55)))
        for _ in range(60):
            depth = numpy.maximum(depth + rainfall - infiltration, 0)
            for level, ground in (depth, terrain), (depth.T, terrain.T):
                flux = numpy.clip(
                    -conductance * numpy.diff(level + ground, axis=0), -level[1:] / 4, level[:-1] / 4
                )
                level[:-1] -= flux
                level[1:] += flux
        depths.append(depth.astype("f4"))
    return numpy.stack(depths)


def write_series(directory: Path, flows: numpy.ndarray) -> None:
    dates = pandas.date_range("1990-01-01", periods=DAY_COUNT, name="date")
    frame = pandas.DataFrame(flows, dates, [f"gauge_{index}" for index in range(GAUGE_COUNT)])
    frame.round(3).to_csv(directory / "flows.csv")
    (directory / "flows.csv.gz").write_bytes(gzip.compress(frame.to_csv(float_format="%.5g").encode(), 6))
    lines = []
    for day, row in enumerate(flows):
        if day % 50 == 0:
            lines.append(f"\f DAILY FLOW, M3/S{'PAGE':>50}{day // 50 + 1:4d}\n {'-' * 72}")
        lines.append(
            f" {dates[day]:%m/%d/%Y}{row[0]:10.3f}{row[1]:10.3f}" + "".join(f"{q:12.4E}" for q in row[2:])
        )
    (directory / "flows.prn").write_text("\n".join(lines) + "\n")


def write_grids(directory: Path, depths: numpy.ndarray) -> None:
    with netCDF4.Dataset(directory / "depth.nc", "w") as data_set:
        for name, size in zip(("time", "y", "x"), depths.shape, strict=True):
            data_set.createDimension(name, size)
            data_set.createVariable(name, "f8", (name,))[:] = numpy.arange(size)
        options = {"zlib": True, "complevel": 5, "shuffle": True, "chunksizes": (1, 45, 55)}
        data_set.createVariable("depth", "f4", ("time", "y", "x"), **options)[:] = depths
    with (directory / "depth.unf").open("wb") as file:
        for step, depth in enumerate(depths):
            for record in b"DEPTH " + step.to_bytes(4), *(row.astype(">f4").tobytes() for row in depth):
                file.write(len(record).to_bytes(4) + record + len(record).to_bytes(4))
    translate = [str(Path(sys.executable).with_name("gdal_translate")), "-q", "-co", "COMPRESS=DEFLATE"]
    depths.max(0).tofile(directory / "maximum.bil")
    (directory / "maximum.hdr").write_text(
        f"NROWS {GRID_SHAPE[0]}\nNCOLS {GRID_SHAPE[1]}\nNBITS 32\nPIXELTYPE FLOAT\nBYTEORDER I\n"
    )
    for name, predictor in ("depth.tif", 1), ("depth_predictor.tif", 3):
        subprocess.run(
            [*translate, "-co", f"PREDICTOR={predictor}", "maximum.bil", name], cwd=directory, check=True
        )


def write_member(directory: Path, member: int, row: dict[str, str]) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    generator = numpy.random.default_rng(member)
    write_series(directory, simulate_flows(generator))
    write_grids(directory, simulate_depths(generator))
    (directory / "swmm.inp").write_text((EXAMPLE_DIRECTORY / "catchment.inp.tpl").read_text().format_map(row))
    script = "from swmm.toolkit import solver; solver.swmm_run('swmm.inp', 'swmm.rpt', 'swmm.out')"
    subprocess.run([sys.executable, "-c", script], cwd=directory, check=True, stdout=subprocess.DEVNULL)


def main() -> None:
    table = subprocess.check_output(
        [sys.executable, EXAMPLE_DIRECTORY / "sample_members.py", sys.argv[1]], text=True
    )
    rows = enumerate(csv.DictReader(table.splitlines()))
    with multiprocessing.Pool(6) as pool:
        pool.starmap(write_member, [(Path(sys.argv[2], str(member)), member, row) for member, row in rows])


if __name__ == "__main__":
    main()
