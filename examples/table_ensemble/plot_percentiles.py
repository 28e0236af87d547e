"""Plots the percentile bands of one series of an ensemble that `metacomm export` wrote as NetCDF."""

import argparse

import xarray
from matplotlib.figure import Figure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("netcdf_file")
    parser.add_argument("variable", help="a variable with the realization and one other dimension")
    parser.add_argument("image_file")
    arguments = parser.parse_args()

    dataset = xarray.open_dataset(arguments.netcdf_file)
    series = dataset[arguments.variable].isel(realization=dataset.status == 0)
    if series.ndim != 2:
        parser.error(f"{arguments.variable} has the dimensions {series.dims}; expected two")
    lowest, low, median, high, highest = series.quantile([0.05, 0.25, 0.5, 0.75, 0.95], dim="realization")
    steps = series[series.dims[1]]

    figure = Figure(figsize=(9, 4), layout="constrained")
    axes = figure.subplots()
    axes.fill_between(steps, lowest, highest, color="#c6dbef", label="5th to 95th percentile")
    axes.fill_between(steps, low, high, color="#6baed6", label="25th to 75th percentile")
    axes.plot(steps, median, color="#08306b", label="median")
    units = f" ({series.attrs['units']})" if "units" in series.attrs else ""
    axes.set(title=f"{len(series)} members", xlabel=steps.name, ylabel=arguments.variable + units)
    axes.legend()
    figure.savefig(arguments.image_file, dpi=120)


if __name__ == "__main__":
    main()
