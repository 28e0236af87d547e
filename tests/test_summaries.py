"""Summaries that are folded at the sites: during a study, under faults, and by `metacomm summarize`."""

import contextlib
import fcntl
import json
import urllib.request

import netCDF4
import numpy
import pytest
import xarray
from harness import DEFAULT_TIMEOUT, Job, wait_until
from launcher_support import reserve_ports
from osgeo import gdal
from random_studies import compare_with_reference, format_table, run_reference
from simulated_hosts import HOSTS, MOCK_SSH
from study_file_support import run_study, write_study

gdal.UseExceptions()

SHAPE = (50, 60)
HEADER = f"ncols {SHAPE[1]}\nnrows {SHAPE[0]}\nxllcorner 500\nyllcorner 800\ncellsize 20\nNODATA_value -99"
# An event from GATE_ROW on waits for the lock on `gate`.
MODEL = """#!/bin/sh
if [ -n "$METACOMM_SITE" ]; then
  echo "$1" >> DIRECTORY/executions
  sleep DELAY
  if [ "$1" -ge GATE_ROW ]; then flock --shared DIRECTORY/gate true; fi
fi
cp "DIRECTORY/grids/$1.asc" depth.asc
"""
EVENTS = {
    "name": "events",
    "field": "flood.depth",
    "missing_as": 0,
    "exceedance": [0.1, 1],
    "largest": [1, 5],
}
YEARS = EVENTS | {
    "name": "years",
    "maximum_by": "year",
    "weight": "rate",
    "quantiles": [90],
    "resolution": 0.01,
}
WET_CELLS = {
    "name": "wet",
    "field": "flood.depth",
    "missing_as": "omit",
    "where": ["rain>4"],
    "weight": "rate",
}
LINK = {"delay": "5ms", "bandwidth": "100Mbit/s"}


class FloodStudy:
    """Events without rain are skipped. A dry cell is missing."""

    def __init__(self, workspace):
        self.workspace = workspace
        self.gate = workspace.write_file("gate", "").open()
        fcntl.flock(self.gate, fcntl.LOCK_EX)

    def write_events(self, row_count, delay=0, gate_row=10_000):
        random = numpy.random.default_rng(1)
        self.rains, self.years = (
            random.integers(0, 9, row_count),
            random.integers(0, row_count // 4, row_count),
        )
        self.rates = 0.3 / (7 + self.years)
        depths = numpy.float32(
            random.exponential(1, (row_count, *SHAPE)) * self.rains[:, None, None] / 8 - 0.3
        )
        self.depths = numpy.maximum(depths, 0)
        for row, grid in enumerate(numpy.where(depths > 0, depths, -99)):
            path = self.workspace.write_file(f"grids/{row}.asc", "")
            numpy.savetxt(path, grid, "%.9g", header=HEADER, comments="")
        rows = zip(range(row_count), self.rains, self.years, self.rates, strict=True)
        self.workspace.write_file(
            "events.csv", "event,rain,year,rate\n" + "".join(",".join(map(str, row)) + "\n" for row in rows)
        )
        model = MODEL.replace("DIRECTORY", str(self.workspace.directory)).replace("DELAY", str(delay))
        self.workspace.write_file("model.sh", model.replace("GATE_ROW", str(gate_row)), 0o755)

    def write_study(self, summaries, store="temporary"):
        stage = {
            "name": "flood",
            "where": ["rain>0"],
            "command": ["./model.sh", "{event}"],
            "shared_input": ["model.sh"],
        }
        stage["output_array"] = [f"depth=depth.asc,type=float,store={store}"]
        text = 'table = "events.csv"\n' + format_table("stage", stage)
        self.workspace.write_file(
            "study.toml", text + "".join(format_table("summary", keys) for keys in summaries)
        )

    def start_job(self, *options, output="output"):
        command = ["run", "--study", "study.toml", "--config", "job.toml", "--output", output, *options]
        return Job(
            self.workspace,
            self.workspace.directory / output,
            self.workspace.start_command("metacomm", *command),
        )

    def run_job(self, *options, output="output", expected_status=0):
        job = self.start_job(*options, output=output)
        job.wait_for_exit(expected_status, timeout=3 * DEFAULT_TIMEOUT)
        return job

    def check_job(self, job):
        assert run_reference(self.workspace) == 0
        compare_with_reference(job)

    def open_gate(self):
        fcntl.flock(self.gate, fcntl.LOCK_UN)

    def count_executions(self):
        return len((self.workspace.directory / "executions").read_text().split())

    def list_blobs(self):
        return list(self.workspace.directory.glob(f"**/*-????????????????/[0-9]*/*-{'?' * 32}-*"))


@pytest.fixture
def study(workspace):
    instance = FloodStudy(workspace)
    with instance.gate:
        yield instance


def read_variables(path):
    with netCDF4.Dataset(path) as dataset:
        dataset.set_auto_mask(False)
        return {name: variable[...] for name, variable in dataset.variables.items()}


def read_bits(path):
    return {name: values.tobytes() for name, values in read_variables(path).items()}


def get_summary_status(status):
    return next((summary for stage in status["stages"] for summary in stage["summaries"]), {})


def test_summaries_have_the_same_bits_whatever_the_placement_and_the_faults(study, workspace):
    study.write_events(60, delay=0.2)
    study.write_study(
        [EVENTS, YEARS, WET_CELLS, YEARS | {"name": "levels", "return_periods": [5, 50], "quantiles": []}]
    )
    workspace.write_configuration([{"name": "home", "workers": 6}])
    study.run_job(output="local")
    assert study.list_blobs() == []

    workspace.write_three_site_configuration(emulate=LINK, reissue_timeout="4s")
    faults = [
        {"at": "5%", "action": "kill", "role": "worker", "repeat": 3, "interval": "20%"},
        {"at": "20%", "action": "cut", "site": "legacy", "duration": "6s"},
        {"at": "30%", "action": "kill", "role": "master", "repeat": 2, "interval": "35%"},
        {"at": "45%", "action": "kill", "role": "gateway", "site": "arm"},
    ]
    workspace.write_file("faults.toml", "".join(format_table("fault", fault) for fault in faults))
    study.run_job("--faults", "faults.toml", output="cut")

    sites = [{"name": name, "emulate_hosts": {"count": 1, "cores": 2}} for name in ("home", "near", "far")]
    workspace.write_configuration(sites, reissue_timeout="4s")
    fault = {"at": "50%", "action": "kill", "role": "site", "site": "far", "erase": True, "duration": "6s"}
    workspace.write_file("faults.toml", format_table("fault", fault))
    job = study.run_job("--faults", "faults.toml")

    for name in ("events", "years", "wet", "levels"):
        paths = [
            workspace.directory / output / f"summaries/{name}.nc" for output in ("local", "cut", "output")
        ]
        assert read_bits(paths[0]) == read_bits(paths[1]) == read_bits(paths[2]), name
    check_return_levels(study, read_variables(paths[0])["depth_return_level"], 0.005)
    paths[2].unlink()  # The reference has no return levels.
    study.write_study([EVENTS, YEARS, WET_CELLS])
    study.check_job(job)
    actual = gdal.Open(f"NETCDF:{job.output_directory}/summaries/events.nc:depth_maximum")
    assert actual.GetGeoTransform() == gdal.Open(str(workspace.directory / "grids/0.asc")).GetGeoTransform()
    numpy.testing.assert_array_equal(
        numpy.frombuffer(actual.ReadRaster()).reshape(SHAPE), study.depths.max(0)
    )


def check_return_levels(study, levels, tolerance):
    years, first_rows = numpy.unique(study.years, return_index=True)
    maxima = numpy.array([study.depths[study.years == year].max(0) for year in years])
    rates_above = numpy.einsum("j,ijyx->iyx", study.rates[first_rows], maxima[None] > maxima[:, None])
    for period, level in zip([5, 50], levels, strict=True):
        expected = numpy.where(rates_above <= (1 + 1e-15) / period, maxima, numpy.inf).min(0)
        numpy.testing.assert_allclose(level, expected, 1e-7, tolerance)


def test_running_summary_reaches_the_master_and_the_page(study, workspace):
    """The fields are five times as large as the store."""
    study.write_events(400, gate_row=360)
    study.write_study([EVENTS | {"statistics": ["maximum"], "largest": []}])
    sites = [{"name": "home", "workers": 0}, {"name": "away", "workers": 4, "store_size": "900kB"}]
    workspace.write_configuration(sites, [{"sites": ["home", "away"], "emulate": LINK}])
    job = study.start_job()
    job.wait_for_status(
        lambda status: get_summary_status(status).get("at_master_count", 0) > 0, 3 * DEFAULT_TIMEOUT
    )
    assert "summary events counts " in workspace.run_metacomm("status", "output").stdout
    assert not (job.output_directory / "summaries/events.nc").exists()
    server = workspace.start_command("metacomm", "status", "output", "--serve")
    address = wait_until(
        lambda: next((word for word in server.log_path.read_text().split() if "token=" in word), None)
    )
    query = "ensemble.json?field=summary+events&layer=0&threshold=0&x_pixels=100&y_pixels=100&"
    plot = json.load(urllib.request.urlopen(address.replace("?", query)))["plot"]
    assert (plot["label"], plot["layer_count"]) == ("maximum", 5)
    assert 0 < plot["member_count"] < 360
    assert (numpy.array(plot["exceedance"]) <= study.depths.max(0)).all() and numpy.max(
        plot["exceedance"]
    ) > 0
    study.open_gate()
    job.wait_for_exit(timeout=3 * DEFAULT_TIMEOUT)
    study.check_job(job)
    assert study.count_executions() == numpy.count_nonzero(study.rains)
    assert get_summary_status(job.get_status())["transferred_bytes"] < study.depths.nbytes / 4


def test_retry_restores_the_values_that_the_last_partial_has_omitted(study, workspace):
    """A slow link's last partial lacks the values below those of the first rows."""
    study.write_events(36, delay=0.5)
    study.write_study([EVENTS | {"statistics": [], "exceedance": [], "largest": [1, 3]}])
    links = [{"sites": ["home", "away"], "emulate": {"delay": "5ms", "bandwidth": "100kbit/s"}}]
    sites = [{"name": "home", "workers": 0}, {"name": "away", "workers": 2, "store_size": "1MB"}]
    workspace.write_configuration(sites, links)
    study.check_job(study.run_job())
    for row in range(12):
        numpy.savetxt(
            workspace.directory / f"grids/{row}.asc", numpy.zeros(SHAPE), header=HEADER, comments=""
        )
    workspace.write_configuration([sites[0], sites[1] | {"workers": 8}])
    workspace.run_metacomm("retry", "output", "--stage", "flood", "--units", "0-11")
    study.check_job(study.run_job("--accept-changes"))


def test_masters_summary_is_that_of_a_replay_and_is_written_again_when_it_is_outdated(study, workspace):
    study.write_events(30)
    study.write_study([EVENTS, YEARS])
    workspace.write_configuration([{"name": "home", "workers": 3}])
    output_directory = study.run_job().output_directory
    index_path, path = output_directory / "summaries.index", output_directory / "summaries/years.nc"
    index, bits, write_time = index_path.read_text(), read_bits(path), path.stat().st_mtime_ns
    stamp, checksums = index.split("\n", 1)
    assert stamp.startswith("/log ")

    # As an earlier release has written it. The next master replays the log, and finds the same checksums.
    index_path.write_text(checksums)
    study.run_job()
    assert (index_path.read_text(), path.stat().st_mtime_ns) == (index, write_time)

    path.unlink()
    study.run_job()
    assert read_bits(path) == bits

    study.write_events(30, delay=0.01)
    study.check_job(study.run_job("--accept-changes"))
    assert not index_path.read_text().startswith(stamp)


def test_store_of_four_partials_suffices(study, workspace):
    study.write_events(60)
    study.write_study([EVENTS])
    workspace.write_configuration([{"name": "home", "workers": 3, "store_size": "520kB"}])
    study.check_job(study.run_job())
    assert study.count_executions() == numpy.count_nonzero(study.rains)


def test_fold_leaves_a_site_whose_store_has_no_room_for_its_partial(study, workspace):
    """`away` holds one grid. Its workers are too many to be quarantined before the timeout."""
    study.write_events(16, delay=1)
    for row, grid in enumerate(numpy.random.default_rng(2).random((16, *SHAPE))):
        numpy.savetxt(workspace.directory / f"grids/{row}.asc", grid, "%.9g", header=HEADER, comments="")
    study.write_study([EVENTS])
    sites = [{"name": "home", "workers": 2}, {"name": "away", "workers": 12, "store_size": "16kB"}]
    workspace.write_configuration(sites)
    job = study.start_job()
    job.wait_for_exit()
    study.check_job(job)


def test_damaged_partials_and_fields_are_computed_again(study, workspace):
    study.write_events(40, gate_row=39)
    study.write_study([YEARS])
    workspace.write_configuration([{"name": "home", "workers": 3}])
    job = study.start_job()
    expected_count = numpy.count_nonzero(study.rains)
    job.wait_for_status(
        lambda status: get_summary_status(status).get("committed_count") == expected_count - 1
    )
    for path in study.list_blobs():
        # A fold may release the blob meanwhile.
        with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
            file.seek(1000)
            file.write(b"damage")
    study.open_gate()
    job.wait_for_exit(timeout=3 * DEFAULT_TIMEOUT)
    study.check_job(job)
    assert study.count_executions() > expected_count


@pytest.mark.parametrize("store", ["site", "master"])
def test_cell_that_only_some_members_miss_is_refused_until_it_is_declared(study, workspace, store):
    study.write_events(12)
    workspace.write_configuration([{"name": "home", "workers": 2}])
    study.write_study([{"name": "events", "field": "flood.depth"}], store)
    assert "cannot summarize the skipped row" in study.run_job(expected_status=2).read_output()
    study.write_study([{"name": "events", "field": "flood.depth", "where": ["rain>0"]}], store)
    job = study.run_job(expected_status=1)
    assert "summary events: cannot summarize depth: depth[" in job.read_output()
    assert not (job.output_directory / "summaries/events.nc").exists()
    study.write_study([EVENTS], store)
    study.check_job(study.run_job("--accept-changes"))
    assert study.count_executions() == numpy.count_nonzero(study.rains)
    (job.output_directory / "summaries/events.nc").unlink()
    study.check_job(study.run_job())
    study.write_study([YEARS], store)
    study.check_job(study.run_job("--accept-changes"))


def test_members_on_different_grids_are_refused(study, workspace):
    study.write_events(12)
    path = workspace.directory / "grids/3.asc"
    path.write_text(path.read_text().replace("xllcorner 500", "xllcorner 520"))
    study.write_study([EVENTS])
    workspace.write_configuration([{"name": "home", "workers": 2}])
    assert "differ in the coordinate depth.x" in study.run_job(expected_status=1).read_output()


def test_summarize_folds_at_a_site_that_only_ssh_reaches(study, workspace):
    study.write_events(40)
    study.write_study([EVENTS, YEARS | {"return_periods": [5, 50]}], "site")
    away = {
        "name": "away",
        "launcher": "ssh",
        "hosts": HOSTS[:2],
        "workers": 2,
        "first_port": reserve_ports(),
    }
    away |= {
        "ssh_command": [workspace.write_file("hosts/ssh", MOCK_SSH, 0o755)],
        "directory": workspace.directory / "away",
    }
    workspace.write_configuration([{"name": "home", "workers": 0}, away])
    job = study.run_job()

    def summarize(*options, **keys):
        common = ["--field=depth", "--exceedance=0.1,1", "--largest=1,5", "--output=summary.nc"]
        return workspace.run_metacomm("summarize", "output", *common, *options, **keys).stderr

    summarize("--missing-as=0")
    assert read_bits(workspace.directory / "summary.nc") == read_bits(
        job.output_directory / "summaries/events.nc"
    )
    years = [
        "--missing-as=0",
        "--maximum-by=year",
        "--weight=rate",
        "--quantiles=90",
        "--return-periods=5,50",
    ]
    assert "--resolution" in summarize(*years, expected_status=2)
    summarize(*years, "--resolution=0.01")
    assert read_bits(workspace.directory / "summary.nc") == read_bits(
        job.output_directory / "summaries/years.nc"
    )
    assert len(list(job.output_directory.glob("stores/fetched-*/*/*"))) == 1  # For the coordinates.
    assert "cannot summarize the skipped row" in summarize(expected_status=2)
    assert "missing in some members" in summarize("--where=rain>0", expected_status=2)
    max(
        (path for path in study.list_blobs() if "fetched" not in path.parts),
        key=lambda path: int(path.name.split("-")[0]),
    ).unlink()
    assert "retry --lost-fields" in summarize("--missing-as=0", expected_status=1)


def test_summarize_has_every_key_for_a_field_at_the_master(study, workspace):
    study.write_events(40)
    study.write_study([YEARS], "master")
    workspace.write_configuration([{"name": "home", "workers": 4}])
    study.check_job(job := study.run_job())
    options = [
        "--missing-as=0",
        "--maximum-by=year",
        "--weight=rate",
        "--largest=1,5",
        "--return-periods=5,50",
    ]
    workspace.run_metacomm(
        "summarize", "output", "--field=depth", "--statistics=sum", *options, "--output=summary.nc"
    )
    actual, expected = (
        read_variables(path)
        for path in (workspace.directory / "summary.nc", job.output_directory / "summaries/years.nc")
    )
    assert {name for name in actual if name.startswith("depth")} == {
        "depth_sum",
        "depth_largest",
        "depth_return_level",
    }
    for name in ("depth_sum", "depth_largest"):
        numpy.testing.assert_array_equal(actual[name], expected[name])
    check_return_levels(study, actual["depth_return_level"], 0)


def test_summary_survives_the_loss_of_the_masters_host(study, workspace):
    study.write_events(40, delay=0.2)
    study.write_study([EVENTS])
    sites = [{"name": name, "emulate_hosts": {"count": 1, "cores": 2}} for name in ("home", "far")]
    workspace.write_configuration(sites, reissue_timeout="4s")
    fault = {"at": "50%", "action": "kill", "role": "master_host"}
    workspace.write_file("faults.toml", format_table("fault", fault))
    study.check_job(study.run_job("--faults", "faults.toml"))


def test_series_of_different_lengths_keep_their_times(workspace):
    """The longest is in a group with others. The flows are integers, one of which is missing."""
    flows = numpy.full((6, 5), numpy.nan)
    for row, length in enumerate([2, 3, 1, 5, 4, 0]):
        flows[row, :length] = numpy.arange(length) * (row - 2)
        flows[1, 1] = numpy.nan
        times = ("time", numpy.arange(max(length, 1)), {"units": "hours since 2024-06-01"})
        series = xarray.DataArray(
            flows[row, : max(length, 1)], {"time": times}, name="flow", attrs={"units": "m3 s-1"}
        )
        series.to_netcdf(
            workspace.directory / f"{row}.nc", encoding={"flow": {"dtype": "int16", "_FillValue": -999}}
        )
    stage = {"name": "runoff", "command": ["cp", "in.nc", "flow.nc"], "input": ["{row}.nc:in.nc"]}
    stage["output_array"] = ["flow=flow.nc,store=site", "copy=flow.nc"]
    summary = {"name": "peaks", "field": "runoff.flow", "maximum_by": "year", "missing_as": "omit"}
    write_study(
        workspace,
        'table = "rows.csv"\n' + format_table("stage", stage) + format_table("summary", summary),
        "row,year\n" + "".join(f"{row},{row % 2}\n" for row in range(6)),
    )
    run_study(workspace, configuration=workspace.write_three_site_configuration(1))
    options = ["--field=copy,flow", "--maximum-by=year", "--missing-as=omit", "--output=summary.nc"]
    workspace.run_metacomm("summarize", "output", *options)
    expected = numpy.nanmean([numpy.fmax.reduce(flows[year::2]) for year in (0, 1)], 0)
    for path, name in [("output/summaries/peaks.nc", "flow"), ("summary.nc", "flow"), ("summary.nc", "copy")]:
        means = xarray.load_dataset(workspace.directory / path)[f"{name}_mean"]
        numpy.testing.assert_array_equal(means, expected)
        assert (means.units, means.time.dt.hour.values.tolist()) == ("m3 s-1", [0, 1, 2, 3, 4])


def test_study_with_a_summary_is_refused_at_its_start_without_libnetcdf(study, workspace):
    study.write_events(8)
    study.write_study([EVENTS])
    workspace.write_configuration([{"name": "home", "workers": 2}])
    workspace.environment["METACOMM_NETCDF_LIBRARY"] = "absent.so"
    assert "need libnetcdf: METACOMM_NETCDF_LIBRARY" in study.run_job(expected_status=2).read_output()
    assert not (workspace.directory / "executions").exists()
    study.write_study([], store="master")
    study.run_job()
