"""The functions that both systems run. The terrain is the USGS elevation grid of Matplotlib's sample data."""

import functools
from pathlib import Path

import numpy

ANUGA_QUANTITIES = ("stage", "xmomentum", "ymomentum")


@functools.cache
def load_terrain() -> numpy.ndarray:
    from matplotlib import cbook

    return cbook.get_sample_data("jacksboro_fault_dem.npz")["elevation"].astype(float)[200:264, 280:360]  # type: ignore[index]


def add_one(index: int) -> int:
    return index + 1


def run_landlab(index: int) -> numpy.ndarray:
    """Returns the maximum depth of an hour of overland flow on 64 x 80 cells."""
    from landlab import RasterModelGrid
    from landlab.components import OverlandFlow

    roughness, intensity = numpy.random.default_rng(index).uniform([0.03, 30], [0.08, 90])
    grid = RasterModelGrid((64, 80), xy_spacing=90.0)
    grid.add_field("topographic__elevation", load_terrain().flatten(), at="node")
    grid.add_full("surface_water__depth", 1e-12, at="node")
    flow = OverlandFlow(grid, mannings_n=roughness, steep_slopes=True)
    maximum_depth, time = numpy.zeros(64 * 80), 0.0
    while time < 3600:
        step = min(flow.calc_time_step(), 10.0)
        rate = intensity * numpy.exp(-(((time - 1500) / 900) ** 2)) / 3.6e6
        grid.at_node["surface_water__depth"][grid.core_nodes] += rate * step
        flow.overland_flow(dt=step)
        numpy.maximum(maximum_depth, grid.at_node["surface_water__depth"], out=maximum_depth)
        time += step
    return maximum_depth.reshape(64, 80)


def run_anuga(index: int) -> numpy.ndarray:
    """Returns the float32 stage and momenta of 1,920 triangles, every 5 minutes for half an hour."""
    import anuga
    from scipy import ndimage

    random = numpy.random.default_rng(index)
    roughness, intensity, discharge = random.uniform([0.03, 30, 100], [0.08, 90, 600])
    domain = anuga.rectangular_cross_domain(24, 20, len1=2160, len2=1800)
    domain.set_store(False)
    domain.set_quantity(
        "elevation", lambda x, y: ndimage.map_coordinates(load_terrain(), [y / 90, x / 90], order=1)
    )
    domain.set_quantity("friction", roughness)
    domain.set_quantity("stage", expression="elevation")
    domain.set_boundary(
        dict.fromkeys(("left", "right", "top", "bottom"), anuga.Dirichlet_boundary([0, 0, 0]))
    )
    anuga.Rate_operator(domain, rate=intensity / 3.6e6)
    anuga.Inlet_operator(domain, [[900, 900], [1100, 900]], Q=discharge)
    steps = [
        [domain.quantities[name].centroid_values.astype("f4") for name in ANUGA_QUANTITIES]
        for _ in domain.evolve(yieldstep=300, finaltime=1800)
    ]
    return numpy.array(steps).swapaxes(0, 1)


def replay_anuga(index: int, directory: str) -> dict[str, numpy.ndarray]:
    """Returns a stored result of run_anuga, so that one machine can keep the links full."""
    return dict(zip(ANUGA_QUANTITIES, numpy.load(Path(directory) / f"{index}.npy"), strict=True))
