"""Compares every value of the basin study, and every cell of its maps, with NumPy's."""

import concurrent.futures
import csv
import functools
import lzma
from pathlib import Path

import netCDF4
import numpy

from ..generators import THRESHOLDS
from ..members import compute_grid, compute_value, sum_words
from .definition import RANKS, RUNOFF_SIDE, STAGES, Basin

Arrays = dict[str, numpy.ndarray]
YEARS_PER_TASK = 50


def compute_years(side: int, runoff_values: numpy.ndarray) -> Arrays:
    """`runoff_values` has those of each year's selected events."""
    flood_values, loss_values, maxima = [], [], []
    for values in runoff_values.tolist():
        maxima.append(numpy.zeros((side, side), numpy.float32))
        for value in values:
            flood_values.append(compute_value([sum_words(compute_grid(value, RUNOFF_SIDE))]))
            grid = compute_grid(flood_values[-1], side)
            loss_values.append(compute_value([sum_words(grid)]))
            numpy.maximum(maxima[-1], grid, out=maxima[-1])
    return {
        "flood": numpy.array(flood_values),
        "loss": numpy.array(loss_values),
        "sum": numpy.sum(
            maxima, axis=0, dtype=float
        ),  # Exact, since each cell is a small multiple of 2**-20.
        "exceedance_count": numpy.array([(numpy.array(maxima) > limit).sum(axis=0) for limit in THRESHOLDS]),
        "largest": numpy.sort(maxima, axis=0)[-max(RANKS) :],
    }


def compute_expected(basin: Basin, process_count: int) -> Arrays:
    """Returns the values of each stage's rows that are not skipped, and the maps."""
    values = basin.runoff_values[basin.selected_rows]
    tasks = [values[year : year + YEARS_PER_TASK] for year in range(0, len(values), YEARS_PER_TASK)]
    expected: Arrays = {}
    with concurrent.futures.ProcessPoolExecutor(process_count) as pool:
        for part in pool.map(functools.partial(compute_years, basin.plan.grid_side), tasks):
            for name, array in part.items() if expected else []:
                is_sum = name in ("sum", "exceedance_count")
                part[name] = expected[name] + array if is_sum else numpy.concatenate([expected[name], array])
            expected = part | {"largest": numpy.sort(part["largest"], axis=0)[-max(RANKS) :]}
    expected["largest"] = expected["largest"][[-rank for rank in RANKS]]
    return expected | {"spinup": numpy.array(basin.spinup_values), "runoff": basin.runoff_values}


def verify_results(basin: Basin, expected: Arrays, results_directory: Path) -> str:
    """Raises RuntimeError at a difference. Returns what was compared."""
    for stage in STAGES:
        rows = [("skipped", "")] * len(basin.seconds[stage])
        for row, value in zip(basin.list_rows(stage).tolist(), expected[stage].tolist(), strict=True):
            rows[row] = ("saved", value)
        with lzma.open(results_directory / f"{stage}.csv.xz", "rt") as file:
            actual = [(row["status"], row["value"] and float(row["value"])) for row in csv.DictReader(file)]
        if actual != rows:
            raise RuntimeError(f"the results of stage {stage} differ from the expected ones")
    names = expected.keys() - STAGES
    with netCDF4.Dataset(results_directory / "hazard.nc") as dataset:
        dataset.set_auto_mask(False)
        for name in names:
            if not numpy.array_equal(dataset[f"depth_{name}"][...], expected[name]):
                raise RuntimeError(f"depth_{name} of the summary differs from NumPy's")
    value_count = sum(expected[stage].size for stage in STAGES)
    return f"{value_count} values and {sum(expected[name].size for name in names)} cells equal NumPy's"
