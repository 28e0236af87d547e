"""Runs one real model as an ensemble and keeps the files that each member writes.

Usage: generate_corpus.py MODEL VARIANT MEMBER_COUNT OUTPUT_DIRECTORY [PROCESS_COUNT]
MODEL is raven, landlab, anuga or modflow. VARIANT is "shared" (perturbed parameters, shared forcing) or
"rain" (also multiplicative lognormal rainfall noise, sigma 0.3, independent per member and time step).
RAVEN_INPUTS names benchmarking/_InputFiles/Salmon_HMETS of CSHS-CWRA/RavenHydroFramework. BASIN_PATH names
a CSV file with a header, whose second column is the daily precipitation for modflow. The conda-forge
packages are raven-hydro, landlab, anuga, modflow6 and flopy.
"""

import multiprocessing
import os
import pathlib
import shutil
import subprocess
import sys

import numpy as np

BIN_DIRECTORY = pathlib.Path(sys.executable).parent


def draw_noise(generator: np.random.Generator, variant: str, shape: int | tuple[int, ...]) -> np.ndarray:
    return np.exp(generator.normal(-0.045, 0.3, shape)) if variant == "rain" else np.ones(shape)


def load_terrain() -> np.ndarray:
    """Returns the USGS elevation grid of matplotlib's sample data, in metres."""
    from matplotlib import cbook

    return cbook.get_sample_data("jacksboro_fault_dem.npz")["elevation"].astype(float)


def run_raven(directory: pathlib.Path, generator: np.random.Generator, variant: str) -> None:
    """HMETS on the Salmon River for 3,650 days; 12 calibrated parameters are scaled by 0.7 to 1.3."""
    source = pathlib.Path(os.environ["RAVEN_INPUTS"])
    texts = {
        suffix: (source / f"raven-hmets-salmon.{suffix}").read_text()
        for suffix in ("rvi", "rvp", "rvh", "rvc")
    }
    defaults = "0.3107 0.0114 0.0243 0.0069 1.2875 6.7009 2.3641 0.4739 9.5019 0.2774 6.3942 0.6884".split()
    factors = generator.uniform(0.7, 1.3, len(defaults))
    for default, factor in zip(defaults, factors, strict=True):
        texts["rvp"] = texts["rvp"].replace(f" {default}", f" {float(default) * factor:.7f}")
    forcing = np.loadtxt(next(source.glob("data_obs/*meteo*")), skiprows=4, max_rows=3650)
    forcing[:, :2] *= draw_noise(generator, variant, (3650, 1))
    rows = "".join(" ".join(f"{value:.6f}" for value in row) + "\n" for row in forcing)
    texts["rvt"] = (
        ":Gauge\n:Latitude 54.4848\n:Longitude -123.3659\n:Elevation 843.0\n"
        ":MultiData\n1954-01-01 0:00:00 1 3650\n"
        ":Parameters RAINFALL SNOWFALL TEMP_DAILY_MIN TEMP_DAILY_MAX PET\n:Units mm/d mm/d C C mm/d\n"
        f"{rows}:EndMultiData\n:EndGauge\n"
    )
    control = texts["rvi"].replace("20819", "3650").split(":EvaluationMetrics")[0]
    for format_option in ("", ":WriteNetCDFFormat yes\n"):
        texts["rvi"] = control + ":WriteWatershedStorage\n" + format_option
        for suffix, text in texts.items():
            (directory / f"model.{suffix}").write_text(text)
        subprocess.run(
            [BIN_DIRECTORY / "raven", "model", "-o", "./"], cwd=directory, check=True, capture_output=True
        )


def run_landlab(directory: pathlib.Path, generator: np.random.Generator, variant: str) -> None:
    """OverlandFlow on a 64 x 80 grid for one hour; saves the maximum depth."""
    import xarray
    from landlab import RasterModelGrid
    from landlab.components import OverlandFlow
    from landlab.io import esri_ascii
    from scipy import ndimage

    roughness, intensity, infiltration, peak_time = generator.uniform(
        [0.03, 30, 2, 900], [0.08, 90, 15, 2100]
    )
    grid = RasterModelGrid((64, 80), xy_spacing=90.0)
    grid.add_field("topographic__elevation", load_terrain()[200:264, 280:360].ravel().copy(), at="node")
    depth = grid.add_full("surface_water__depth", 1e-12, at="node")
    flow = OverlandFlow(grid, mannings_n=roughness, steep_slopes=True)
    # Twelve 5-minute rainfall fields on an 8 x 10 radar grid.
    rainfall = intensity * draw_noise(generator, variant, (12, 8, 10))
    rainfall *= np.exp(-(((np.arange(12) * 300 + 150 - peak_time) / 900) ** 2))[:, None, None]
    maximum_depth = depth.copy()
    for field in rainfall:
        rate = np.maximum(ndimage.zoom(field, 8, order=1) - infiltration, 0).ravel() / 3.6e6
        remaining = 300.0
        while remaining > 1e-6:
            step = min(flow.calc_time_step(), 10.0, remaining)
            grid.at_node["surface_water__depth"][grid.core_nodes] += rate[grid.core_nodes] * step
            flow.overland_flow(dt=step)
            np.maximum(maximum_depth, grid.at_node["surface_water__depth"], out=maximum_depth)
            remaining -= step
    grid.add_field("maximum_depth", maximum_depth, at="node")
    with open(directory / "depth.asc", "w") as stream:
        esri_ascii.dump(grid, stream, at="node", name="maximum_depth")
    data_set = xarray.Dataset({"depth": (("y", "x"), maximum_depth.reshape(64, 80))})
    data_set.to_netcdf(
        directory / "depth.nc", encoding={"depth": {"dtype": "f4", "zlib": True, "complevel": 4}}
    )
    np.save(directory / "depth.npy", maximum_depth.reshape(64, 80))


def run_anuga(directory: pathlib.Path, generator: np.random.Generator, variant: str) -> None:
    """Shallow water on 1,920 triangles, with an inflow and rainfall; the .sww file has 7 time steps.

    deflated.nc is a copy of its six time-dependent fields, written by netCDF4 with zlib=True.
    """
    import anuga
    import netCDF4
    from scipy import ndimage

    roughness, intensity, discharge = generator.uniform([0.03, 30, 100], [0.08, 90, 600])
    terrain = load_terrain()[200:264, 280:360]
    domain = anuga.rectangular_cross_domain(24, 20, len1=2160, len2=1800)
    domain.set_name("flood")
    domain.set_datadir(str(directory))
    domain.set_quantity("elevation", lambda x, y: ndimage.map_coordinates(terrain, [y / 90, x / 90], order=1))
    domain.set_quantity("friction", roughness)
    domain.set_quantity("stage", expression="elevation")
    outflow = anuga.Dirichlet_boundary([0, 0, 0])
    domain.set_boundary(dict.fromkeys(("left", "right", "top", "bottom"), outflow))
    rainfall = intensity * draw_noise(generator, variant, 12)
    anuga.Rate_operator(domain, rate=lambda t: rainfall[min(int(t // 150), 11)] / 3.6e6)
    anuga.Inlet_operator(domain, [[900, 900], [1100, 900]], Q=discharge)
    for _ in domain.evolve(yieldstep=300, finaltime=1800):
        pass
    with (
        netCDF4.Dataset(directory / "flood.sww") as source,
        netCDF4.Dataset(directory / "deflated.nc", "w") as target,
    ):
        for dimension, size in ("t", 7), ("c", 1920), ("v", 1005):
            target.createDimension(dimension, size)
        for suffix, dimension in ("_c", "c"), ("", "v"):
            for name in "stage", "xmomentum", "ymomentum":
                target.createVariable(name + suffix, "f4", ("t", dimension), zlib=True)[:] = source[
                    name + suffix
                ][:]


def run_modflow(directory: pathlib.Path, generator: np.random.Generator, variant: str) -> None:
    """An unconfined 40 x 50 aquifer with 6 conductivity zones and drains, for 6 monthly periods."""
    import flopy

    parameters = generator.uniform(-1, 1, 8)
    top = 0.1 * load_terrain()[200:240, 280:330]
    zones = np.arange(40)[:, None] // 20 * 3 + np.arange(50) // 17
    daily = np.loadtxt(os.environ["BASIN_PATH"], delimiter=",", skiprows=1, usecols=1, max_rows=180)
    # Monthly recharge on a 4 x 5 grid of blocks.
    rainfall = daily.reshape(6, 30).mean(1)[:, None, None] * draw_noise(generator, variant, (6, 4, 5))
    simulation = flopy.mf6.MFSimulation(sim_ws=directory, exe_name=BIN_DIRECTORY / "mf6", verbosity_level=0)
    flopy.mf6.ModflowTdis(simulation, nper=6, perioddata=[(30, 1, 1)] * 6)
    flopy.mf6.ModflowIms(simulation, complexity="MODERATE", outer_dvclose=1e-4, inner_dvclose=1e-5)
    model = flopy.mf6.ModflowGwf(simulation, modelname="model", newtonoptions="NEWTON")
    flopy.mf6.ModflowGwfdis(model, nrow=40, ncol=50, delr=90, delc=90, top=top, botm=0)
    flopy.mf6.ModflowGwfic(model, strt=top - 1)
    flopy.mf6.ModflowGwfnpf(model, icelltype=1, k=3 * np.exp(parameters[zones]))
    flopy.mf6.ModflowGwfsto(
        model, iconvert=1, sy=0.1 * np.exp(parameters[6] / 2), steady_state={0: True}, transient={1: True}
    )
    recharge = 2e-4 * np.exp(parameters[7] / 2) * np.kron(rainfall, np.ones((1, 10, 10)))
    flopy.mf6.ModflowGwfrcha(model, recharge=dict(enumerate(recharge)))
    drains = [
        ((0, row, column), top[row, column] - 1, 200)
        for row, column in zip(*np.nonzero(top < np.quantile(top, 0.15)), strict=True)
    ]
    flopy.mf6.ModflowGwfdrn(model, stress_period_data=drains)
    flopy.mf6.ModflowGwfoc(model, head_filerecord="model.hds", saverecord=[("HEAD", "ALL")])
    simulation.write_simulation(silent=True)
    subprocess.run([BIN_DIRECTORY / "mf6"], cwd=directory, check=True, capture_output=True)
    for path in directory.iterdir():
        if path.suffix not in (".hds", ".rcha"):
            path.unlink()


def run_member(member: int) -> None:
    model, variant, _, output_directory = sys.argv[1:5]
    directory = pathlib.Path(output_directory).resolve() / str(member)
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir(parents=True)
    globals()[f"run_{model}"](directory, np.random.default_rng(member), variant)


if __name__ == "__main__":
    with multiprocessing.Pool(int(sys.argv[5]) if len(sys.argv) > 5 else 6) as pool:
        pool.map(run_member, range(int(sys.argv[3])))
