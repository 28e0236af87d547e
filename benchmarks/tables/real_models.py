"""Raven and MODFLOW 6 across three sites with kills, compared bit for bit with serial runs."""

import argparse
import csv
import json
import shutil
import subprocess
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import numpy
import xarray

from ..suite.job import Options, Site
from ..suite.record import BenchmarkError
from ..suite.run_directory import create_run_directory
from .swmm_case import EXAMPLE_DIRECTORY, time_command
from .three_sites import format_faults

DAY_COUNT = 3650
ROW_COUNT, COLUMN_COUNT, PERIOD_COUNT = 40, 50, 6
# The calibrated values in raven-hmets-salmon.rvp that the members scale.
RAVEN_VALUES = "0.3107 0.0114 0.0243 0.0069 1.2875 6.7009 2.3641 0.4739 9.5019 0.2774 6.3942 0.6884"


@dataclass
class ModelCase:
    """Its files are model/, model/TEMPLATE.tpl, members.csv and rain/UNIT_ID."""

    command: list[str]
    template_target: str
    rain_target: str
    output_option: str
    read_values: Callable[[Path], numpy.ndarray]  # From the directory of a serial run.


def write_table(directory: Path, columns: dict[str, numpy.ndarray]) -> None:
    rows = (",".join(f"{value:.7f}" for value in row) for row in zip(*columns.values(), strict=True))
    (directory / "members.csv").write_text("\n".join([",".join(columns), *rows, ""]))


def create_raven_case(directory: Path, source: Path, member_count: int, seed: int) -> ModelCase:
    """HMETS on the Salmon River, from the benchmark cases of Raven's authors."""
    generator = numpy.random.default_rng(seed)
    texts = {
        name: (source / f"raven-hmets-salmon.{name}").read_text() for name in ("rvi", "rvp", "rvh", "rvc")
    }
    control = texts["rvi"].replace("20819", str(DAY_COUNT)).split(":EvaluationMetrics")[0]
    texts["rvi"] = control + ":WriteNetCDFFormat yes\n"
    texts["rvt"] = (
        ":Gauge\n:Latitude 54.4848\n:Longitude -123.3659\n:Elevation 843\n"
        ":RedirectToFile rain.rvt\n:EndGauge\n"
    )
    template, columns = texts.pop("rvp"), {}
    for index, value in enumerate(RAVEN_VALUES.split()):
        template = template.replace(f" {value}", f" {{p{index}}}")
        columns[f"p{index}"] = float(value) * generator.uniform(0.7, 1.3, member_count)
    write_table(directory, columns)
    for suffix, text in (texts | {"rvp.tpl": template}).items():
        (directory / f"model/model.{suffix}").write_text(text)
    forcing = numpy.loadtxt(next(source.glob("data_obs/*meteo*")), skiprows=4, max_rows=DAY_COUNT)
    header = f":MultiData\n1954-01-01 0:00:00 1 {DAY_COUNT}\n"
    header += ":Parameters RAINFALL SNOWFALL TEMP_DAILY_MIN TEMP_DAILY_MAX PET\n:Units mm/d mm/d C C mm/d"
    for unit_id in range(member_count):
        realization = forcing.copy()
        realization[:, :2] *= generator.lognormal(0, 0.3, (DAY_COUNT, 1))
        path = directory / f"rain/{unit_id}"
        numpy.savetxt(path, realization, "%.6f", header=header, footer=":EndMultiData", comments="")

    def read_flow(run_directory: Path) -> numpy.ndarray:
        return xarray.load_dataset(run_directory / "Hydrographs.nc")["q_sim"].values

    command = ["raven", "model", "-o", "./"]
    return ModelCase(command, "model.rvp", "rain.rvt", "value=Hydrographs.nc,variable=q_sim", read_flow)


def format_blocks(**blocks: str) -> str:
    """A keyword such as period_1 begins the block "period 1"."""
    return "".join(
        f"BEGIN {name.replace('_', ' ')}\n{text}\nEND {name.split('_')[0]}\n" for name, text in blocks.items()
    )


def create_modflow_case(directory: Path, member_count: int, seed: int) -> ModelCase:
    """An unconfined aquifer that drains at one edge, with each member's own monthly recharge."""
    generator = numpy.random.default_rng(seed)
    write_table(
        directory,
        {"k": generator.lognormal(1, 0.5, member_count), "k22": generator.lognormal(1, 0.5, member_count)},
    )
    packages = "\n".join(f"{name}6 model.{name}" for name in ("dis", "ic", "npf", "sto", "rch", "drn", "oc"))
    files = {
        "mfsim.nam": format_blocks(
            timing="TDIS6 model.tdis",
            models="gwf6 model.nam model",
            exchanges="",
            solutiongroup_1="ims6 model.ims model",
        ),
        "model.tdis": format_blocks(dimensions=f"NPER {PERIOD_COUNT}", perioddata="30 1 1\n" * PERIOD_COUNT),
        "model.ims": format_blocks(options="COMPLEXITY moderate"),
        "model.nam": format_blocks(options="NEWTON", packages=packages),
        "model.dis": format_blocks(
            dimensions=f"NLAY 1\nNROW {ROW_COUNT}\nNCOL {COLUMN_COUNT}",
            griddata="delr\nCONSTANT 90\ndelc\nCONSTANT 90\ntop\nCONSTANT 100\nbotm\nCONSTANT 0",
        ),
        "model.ic": format_blocks(griddata="strt\nCONSTANT 50"),
        "model.npf.tpl": format_blocks(
            griddata="icelltype\nCONSTANT 1\nk\nCONSTANT {k}\nk22\nCONSTANT {k22}"
        ),
        "model.sto": format_blocks(
            griddata="iconvert\nCONSTANT 1\nss\nCONSTANT 1e-5\nsy\nCONSTANT 0.1", period_1="TRANSIENT"
        ),
        "model.drn": format_blocks(
            dimensions=f"MAXBOUND {ROW_COUNT}",
            period_1="\n".join(f"1 {row + 1} 1 45 200" for row in range(ROW_COUNT)),
        ),
        "model.oc": format_blocks(options="HEAD FILEOUT model.hds", period_1="SAVE HEAD ALL"),
    }
    for name, text in files.items():
        (directory / "model" / name).write_text(text)
    for unit_id in range(member_count):
        periods = {}
        for period in range(PERIOD_COUNT):
            rates = generator.lognormal(-7, 0.5, (ROW_COUNT, COLUMN_COUNT))
            rows = (" ".join(f"{rate:.3e}" for rate in row) for row in rates)
            periods[f"period_{period + 1}"] = "\n".join(["recharge", "INTERNAL", *rows])
        (directory / f"rain/{unit_id}").write_text(format_blocks(options="READASARRAYS", **periods))

    def read_heads(run_directory: Path) -> numpy.ndarray:
        record = numpy.dtype([("header", "V52"), ("heads", "f8", (1, ROW_COUNT, COLUMN_COUNT))])
        return numpy.fromfile(run_directory / "model.hds", record)["heads"]

    return ModelCase(["mf6"], "model.npf", "model.rch", "value=model.hds", read_heads)


def run_serially(case: ModelCase, directory: Path) -> numpy.ndarray:
    template = (directory / f"model/{case.template_target}.tpl").read_text()
    run_directory, values = directory / "serial", []
    for unit_id, row in enumerate(csv.DictReader((directory / "members.csv").read_text().splitlines())):
        shutil.copytree(directory / "model", run_directory)
        (run_directory / case.template_target).write_text(template.format_map(row))
        shutil.copy(directory / f"rain/{unit_id}", run_directory / case.rain_target)
        time_command(*case.command, directory=run_directory)
        values.append(case.read_values(run_directory))
        shutil.rmtree(run_directory)
    return numpy.stack(values)


def compare_with_serial_runs(case: ModelCase, directory: Path, metacomm: Path) -> None:
    expected = run_serially(case, directory)
    sites = (Site("x86", 2, "x86_64"), Site("legacy", 4, "x86_64"), Site("arm", 2, "x86_64"))
    (directory / "faults.toml").write_text(format_faults(sites))
    options = ["--config", EXAMPLE_DIRECTORY / "sites.toml", "--faults", "faults.toml", "--output", "output"]
    options += ["--table", "members.csv", "--shared-input", "model:.", "--discard-stdout"]
    options += ["--template", f"model/{case.template_target}.tpl:{case.template_target}"]
    options += ["--input", f"rain/{{unit_id}}:{case.rain_target}", "--output-array", case.output_option]
    seconds = time_command(metacomm, "run", *options, "--", *case.command, directory=directory)
    time_command(metacomm, "export", "output", "--output", "results.nc", directory=directory)
    dataset = xarray.load_dataset(directory / "results.nc")
    values = dataset["value"].values
    if values.shape != expected.shape or values.tobytes() != expected.tobytes():
        raise BenchmarkError(f"the export {values.shape} differs from the serial runs {expected.shape}")
    status = json.loads(subprocess.check_output([metacomm, "status", "output", "--json"], cwd=directory))
    events = (directory / "output/testbed/events.jsonl").read_text().splitlines()
    if not status["worker_death_count"]:
        raise BenchmarkError("the fault schedule killed no worker")
    site_names, counts = numpy.unique(dataset["site"].values, return_counts=True)
    print(
        f"{case.command[0]}: {dict(dataset['value'].sizes)} equal to serial runs, of which "
        f"{len(numpy.unique(expected, axis=0))} differ from each other; {seconds:.1f} s, "
        f"{len(events)} kills, saved by site: "
        + ", ".join(f"{name} {count}" for name, count in zip(site_names, counts, strict=True))
    )


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks.tables.real_models", description=__doc__)
    parser.add_argument("model", choices=["raven", "modflow"], help="raven or mf6 must be in PATH")
    parser.add_argument("--raven-case", type=Path, help="Raven's benchmarking/_InputFiles/Salmon_HMETS")
    parser.add_argument("--build-directory", type=Path, default=Path("build"))
    parser.add_argument("--scratch-directory", type=Path, default=Path("/tmp"))
    parser.add_argument("--members", type=int, default=300)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    if arguments.model == "raven" and not arguments.raven_case:
        parser.error("raven needs --raven-case")
    options = Options(arguments.build_directory.resolve(), arguments.scratch_directory.resolve())
    with create_run_directory(options, arguments.model) as directory:
        for name in ("model", "rain"):
            (directory / name).mkdir()
        if arguments.model == "raven":
            case = create_raven_case(directory, arguments.raven_case, arguments.members, arguments.seed)
        else:
            case = create_modflow_case(directory, arguments.members, arguments.seed)
        compare_with_serial_runs(case, directory, options.get_program("metacomm"))


if __name__ == "__main__":
    main()
