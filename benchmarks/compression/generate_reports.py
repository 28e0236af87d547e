"""Writes an ensemble of reports, logs, structured text, integer grids and small files.

Usage: generate_reports.py MEMBER_COUNT OUTPUT_DIRECTORY
MODFLOW 6 writes the listings and budgets. The other files hold the series and grids of generate_held_out.py,
except for the prose, which is from Python's documentation. The conda-forge packages are modflow6, flopy,
netcdf4 and pillow.
"""

import json
import multiprocessing
import sqlite3
import subprocess
import sys
from pathlib import Path
from pydoc_data.topics import topics
from xml.etree import ElementTree

import flopy
import numpy
import pandas
from generate_held_out import simulate_depths, simulate_flows
from PIL import Image

DATES = pandas.date_range("1990-01-01", periods=365)


def run_modflow(directory: Path, generator: numpy.random.Generator) -> None:
    top = 30 + numpy.random.default_rng(1000002).normal(0, 0.1, (20, 25)).cumsum(0).cumsum(1)
    simulation = flopy.mf6.MFSimulation(sim_ws=directory, verbosity_level=0)
    flopy.mf6.ModflowTdis(simulation, nper=6, perioddata=[(30, 2, 1.2)] * 6)
    flopy.mf6.ModflowIms(
        simulation, print_option="ALL", complexity="MODERATE", csv_inner_output_filerecord="solver.csv"
    )
    model = flopy.mf6.ModflowGwf(simulation, modelname="model", newtonoptions="NEWTON", save_flows=True)
    flopy.mf6.ModflowGwfdis(model, nrow=20, ncol=25, delr=90, delc=90, top=top, botm=0)
    flopy.mf6.ModflowGwfic(model, strt=top - 1)
    flopy.mf6.ModflowGwfnpf(
        model, icelltype=1, k=generator.lognormal(1, 0.5, (4, 5)).repeat(5, 0).repeat(5, 1)
    )
    flopy.mf6.ModflowGwfsto(model, iconvert=1, sy=generator.uniform(0.05, 0.2), transient={0: True})
    flopy.mf6.ModflowGwfrcha(model, recharge=dict(enumerate(generator.gamma(2, 4e-4, 6))))
    cells = numpy.argwhere(top < numpy.quantile(top, 0.1))
    drains = [((0, row, column), top[row, column] - 1.5, 200) for row, column in cells]
    flopy.mf6.ModflowGwfdrn(model, stress_period_data=drains, print_flows=True)
    flopy.mf6.ModflowGwfoc(
        model,
        budget_filerecord="model.cbc",
        budgetcsv_filerecord="budget.csv",
        saverecord=[("BUDGET", "LAST")],
        printrecord=[("BUDGET", "ALL"), ("HEAD", "LAST")],
    )
    simulation.write_simulation(silent=True)
    output = subprocess.check_output([Path(sys.executable).with_name("mf6")], cwd=directory)
    (directory / "modflow.out").write_bytes(output)


def write_series(directory: Path, flows: numpy.ndarray) -> None:
    root = ElementTree.Element("TimeSeries", version="1.2")
    for gauge, series in enumerate(flows.T[:3]):
        element = ElementTree.SubElement(root, "series", location=f"gauge_{gauge}", units="m3/s")
        for date, flow in zip(DATES, series, strict=True):
            attributes = {"date": f"{date:%F}", "time": "00:00:00", "value": f"{flow:.4f}"}
            ElementTree.SubElement(element, "event", attributes, flag=str(int(flow > 2 * series.mean())))
    ElementTree.indent(root)
    ElementTree.ElementTree(root).write(directory / "series.xml")
    frame = pandas.DataFrame(flows, DATES, [f"gauge_{index}" for index in range(flows.shape[1])])
    frame.to_json(directory / "records.json", orient="index", date_format="iso", double_precision=4)
    frame.describe().to_json(directory / "summary.json", indent=2)
    (directory / "score.txt").write_text(f"mean {flows.mean():.6f}\npeak {flows.max():.6f}\nstatus ok\n")
    (directory / "flows.sqlite").unlink(missing_ok=True)
    with sqlite3.connect(directory / "flows.sqlite") as connection:
        frame.to_sql("flows", connection)


def write_grids(directory: Path, depths: numpy.ndarray) -> None:
    depth = depths.max(0)
    classes = numpy.digitize(depth, [0.01, 0.1, 0.3, 1]).astype("u1")
    classes.tofile(directory / "classes.bil")
    numpy.save(directory / "classes.npy", classes.astype("i4"))
    numpy.savetxt(directory / "classes.asc", classes, "%d", header="ncols 110\nnrows 90", comments="")
    Image.fromarray(50 * classes).save(directory / "classes.png")
    (depth * 1000).astype("i2").tofile(directory / "millimetres.bil")
    features = [
        {
            "type": "Feature",
            "geometry": {"type": "Point", "coordinates": [7 + int(column) / 1000, 46 + int(row) / 1000]},
            "properties": {"depth": round(float(depth[row, column]), 3), "class": int(classes[row, column])},
        }
        for row, column in numpy.argwhere(depth > 0.6)
    ]
    (directory / "flooded.geojson").write_text(json.dumps({"features": features}, indent=1))


def write_log(directory: Path, generator: numpy.random.Generator, flows: numpy.ndarray) -> None:
    time = pandas.Timestamp("2026-03-01") + pandas.Timedelta(seconds=generator.uniform(0, 1e5))
    lines = []
    for day, row in enumerate(flows):
        messages = [f"INFO  solver: day {day} converged after {generator.poisson(3 + row[0])} iterations"]
        messages += [
            f"WARN  routing: reach R{gauge:03d} exceeds bankfull flow ({flow:.2f} m3/s); time step halved"
            for gauge, flow in enumerate(row)
            if flow > 1.5 * flows[:, gauge].mean()
        ]
        if day % 30 == 0:
            messages.append(f"DEBUG output: wrote /scratch/{generator.integers(1 << 32):08x}/state_{day}.nc")
        for message in messages:
            time += pandas.Timedelta(seconds=generator.exponential(0.03))
            lines.append(f"{time.isoformat(timespec='milliseconds')} {message}\n")
    (directory / "run.log").write_text("".join(lines))


def write_member(directory: Path, member: int) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    generator = numpy.random.default_rng(member)
    run_modflow(directory, generator)
    flows = simulate_flows(generator)[: len(DATES)]
    write_series(directory, flows)
    write_grids(directory, simulate_depths(generator))
    write_log(directory, generator, flows)
    (directory / "prose.txt").write_text("".join(topics.values())[2000 * member :][:2000])


def main() -> None:
    members = range(int(sys.argv[1]))
    with multiprocessing.Pool(4) as pool:
        pool.starmap(write_member, [(Path(sys.argv[2], str(member)), member) for member in members])


if __name__ == "__main__":
    main()
