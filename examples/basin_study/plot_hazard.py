#!/usr/bin/env python3
"""Plots a hazard summary of 100 years. The arguments are its NetCDF file, and the image to write."""

import sys

import xarray
from matplotlib.figure import Figure

YEAR_COUNT = 100

hazard = xarray.load_dataset(sys.argv[1])
figure = Figure(figsize=(12, 2.9), layout="constrained")
*depth_axes, probability_axes = figure.subplots(1, 3, sharey=True)
depths = hazard["depth_largest"]
for axes, rank in zip(depth_axes, reversed(hazard["rank"].values), strict=True):
    depth = depths.sel(rank=rank)
    mesh = axes.pcolormesh(
        hazard.x, hazard.y, depth.where(depth > 0), cmap="Blues", vmin=0, vmax=depths.max()
    )
    axes.set(title=f"{YEAR_COUNT // rank}-year depth", aspect="equal", xlabel="x (m)")
figure.colorbar(mesh, ax=depth_axes, label="m", shrink=0.7)
probability = hazard["depth_exceedance"][0]
mesh = probability_axes.pcolormesh(
    hazard.x, hazard.y, probability.where(probability > 0), cmap="magma_r", vmin=0
)
probability_axes.set(title="Annual probability of more than 0.1 m", aspect="equal", xlabel="x (m)")
depth_axes[0].set_ylabel("y (m)")
figure.colorbar(mesh, ax=probability_axes, shrink=0.7)
figure.savefig(sys.argv[2], dpi=80)
