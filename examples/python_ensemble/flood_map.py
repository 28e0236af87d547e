"""From sampling to a plotted map: the probability that a valley floods, under uncertain rain and roughness.

Usage: python flood_map.py [--config sites.toml] [--members 400] [--output flood]

Repeat the command to resume it. It needs NumPy and Matplotlib.
"""

import argparse

import metacomm
import numpy

CELL_SIZE = 20.0  # m
TIME_STEP = 2.0  # s
STEP_COUNT = 900
FLOOD_DEPTH = 0.1  # m


def make_terrain(row_count: int = 48, column_count: int = 64) -> numpy.ndarray:
    """A winding valley that falls toward the last column."""
    row, column = numpy.indices((row_count, column_count))
    distance = numpy.abs(row - row_count / 2 - 8 * numpy.sin(column / 9))
    return 0.008 * distance**2 + 0.05 * (column_count - column)


def simulate(rain_rate: float, roughness: float, terrain: numpy.ndarray) -> dict[str, numpy.ndarray | float]:
    """Routes half an hour of rain (mm/h) with the diffusive wave approximation."""
    depth, maximum_depth = numpy.zeros_like(terrain), numpy.zeros_like(terrain)
    outflow = numpy.zeros(STEP_COUNT)
    for step in range(STEP_COUNT):
        depth += rain_rate / 3.6e6 * TIME_STEP
        for water, ground in ((depth, terrain), (depth.T, terrain.T)):
            drop = -numpy.diff(water + ground, axis=0)
            source = numpy.where(drop > 0, water[:-1], water[1:])
            flow = source * numpy.cbrt(source**2) / roughness * numpy.sqrt(numpy.abs(drop) / CELL_SIZE)
            limit = numpy.minimum(source / 2, numpy.abs(drop) / 4)
            moved = numpy.sign(drop) * numpy.minimum(flow * TIME_STEP / CELL_SIZE, limit)
            water[:-1] -= moved
            water[1:] += moved
        outflow[step] = depth[:, -1].sum() * CELL_SIZE**2 / TIME_STEP
        depth[:, -1] = 0
        numpy.maximum(maximum_depth, depth, out=maximum_depth)
    return {"depth": maximum_depth.astype("f4"), "outflow": outflow[::15].astype("f4"), "peak": outflow.max()}


def sample_members(member_count: int) -> dict[str, numpy.ndarray]:
    random = numpy.random.default_rng(seed=1)  # Seeded, so that a repeated command makes the same table.
    return {
        "rain_rate": random.lognormal(numpy.log(60), 0.5, member_count),
        "roughness": random.uniform(0.02, 0.08, member_count),
    }


def plot_probability(probability: numpy.ndarray, path: str) -> None:
    from matplotlib.figure import Figure

    figure = Figure(layout="constrained")
    axes = figure.subplots()
    extent = (0, probability.shape[1] * CELL_SIZE, probability.shape[0] * CELL_SIZE, 0)
    image = axes.imshow(probability, cmap="Blues", vmin=0, vmax=1, extent=extent)
    axes.set(xlabel="m", ylabel="m")
    figure.colorbar(image, label=f"Probability of a depth above {FLOOD_DEPTH} m")
    figure.savefig(path)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--config")
    parser.add_argument("--members", type=int, default=400)
    parser.add_argument("--output", default="flood")
    arguments = parser.parse_args()
    results = metacomm.map(
        simulate,
        sample_members(arguments.members),
        shared={"terrain": make_terrain()},
        units={"depth": "m", "outflow": "m3 s-1", "peak": "m3 s-1"},
        output=arguments.output,
        config=arguments.config,
    )
    summary = results.summarize("depth", exceedance=[FLOOD_DEPTH])
    plot_probability(summary["exceedance"][0], f"{arguments.output}.png")
    median_peak = numpy.median(results["peak"][:])
    print(f"Median peak outflow: {median_peak:.1f} m3/s. The map is {arguments.output}.png.")


if __name__ == "__main__":
    main()
