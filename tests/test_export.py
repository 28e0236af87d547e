"""Exact export to CSV and NetCDF, from a log with results in three ABIs."""

import struct
import sys
from fractions import Fraction

import numpy
import pytest
from harness import SOURCE_DIRECTORY, Workspace

UNIT_COUNT = 200
FAILED_UNIT = 43
SAVED_UNITS = [unit for unit in range(UNIT_COUNT) if unit != FAILED_UNIT]


@pytest.fixture(scope="module")
def job(prefix, compile_program, tmp_path_factory):
    workspace = Workspace(prefix, tmp_path_factory.mktemp("export"))
    program = compile_program("programs/typed_ensemble.c")
    configuration = workspace.write_three_site_configuration(2)
    try:
        yield workspace.run_job(
            program, UNIT_COUNT, 40, FAILED_UNIT, configuration=configuration, expected_status=1
        )
    finally:
        workspace.kill_live_processes()


def round_to_float(value):
    return struct.unpack("f", struct.pack("f", value))[0]


def get_key(unit):
    return (unit % 5 == 0) * 2**32 - unit


def get_volume(unit):
    return unit + (Fraction(1, 2**54) if unit % 7 == 0 else Fraction(1, 2))


def get_flow(unit):
    return [unit / (index + 3) for index in range(unit % 4)]


def list_units(rows):
    return [int(row["unit_id"]) for row in rows]


def test_csv_is_exact_and_in_unit_order(job):
    rows = job.export_rows("--provenance")
    assert list_units(rows) == list(range(UNIT_COUNT))
    assert {row["site"] for row in rows} == {"x86", "legacy", "arm"}
    assert (rows[FAILED_UNIT]["status"], rows[FAILED_UNIT]["key"]) == ("failed", "")
    assert "signal 6" in rows[FAILED_UNIT]["error"]
    for unit in SAVED_UNITS:
        row = rows[unit]
        assert (row["status"], row["error"]) == ("saved", "")
        assert (int(row["key"]), int(row["hash"])) == (get_key(unit), 2**64 - 1 - unit)
        assert Fraction(row["volume"]) == get_volume(unit)
        assert round_to_float(float(row["depth[1][2]"])) == round_to_float((unit + 5) / 3)
        assert row["name"] == f'\'=m,"{unit}"'
        assert (float(row["phase[0]"]), float(row["phase[1]"])) == (unit / 7, -1)
        assert (row["reaches[0].code"], row["reaches[1].label"]) == ("-1", "ab")
        assert float(row["reaches[1].length"]) == unit * 0.1
        assert row["reaches.samples"] == f"{unit} {unit} {unit + 1}"
        assert (row["reaches[0].samples.count"], row["reaches[1].samples.count"]) == ("1", "2")
        assert list(map(float, row["flow"].split())) == get_flow(unit)


def test_netcdf_is_exact(job):
    dataset = job.export_dataset()
    assert list(dataset.realization) == list(range(UNIT_COUNT))
    assert list(numpy.flatnonzero(dataset.status)) == [FAILED_UNIT]
    assert dataset.flow.units == "m3 s-1"
    assert dataset.depth.shape == (UNIT_COUNT, 2, 3) and dataset.depth.dtype == "float32"
    failed = dataset.sel(realization=FAILED_UNIT)
    assert failed.depth.isnull().all() and failed.key.isnull() and failed.flow.isnull().all()
    for unit in SAVED_UNITS:
        member = dataset.sel(realization=unit)
        assert (member.key.item(), member.hash.item()) == (get_key(unit), 2**64 - 1 - unit)
        assert Fraction(member.volume.item()) == get_volume(unit)
        assert member.volume_rounded.item() == float(get_volume(unit))
        assert member.depth.values[1, 2] == round_to_float((unit + 5) / 3)
        assert member["name"].item() == f'=m,"{unit}"'
        assert list(member.reaches_code.values) == [-1, 0]
        assert list(member.reaches_samples.values) == [unit, unit, unit + 1]
        length = member.flow_length.item()
        assert list(member.flow.values[:length]) == get_flow(unit)
        assert numpy.isnan(member.flow.values[length:]).all()


def test_integers_stay_integers_without_failures(job):
    assert job.export_dataset("--status", "saved").key.dtype == "int64"


def test_ncdump_reads_the_time_axis(job):
    dataset = job.export_dataset("--time-series", "flow", "--time-start", "2020-10-01", "--time-step", "6h")
    assert dataset.flow.dims == ("realization", "time")
    assert dataset.time.values[2] == numpy.datetime64("2020-10-01T12:00")
    dump = job.workspace.run_command("ncdump", "export.nc").stdout
    assert 'Conventions = "CF-' in dump and "time = 0, 21600, 43200 ;" in dump


def test_example_plots_percentile_bands(job):
    job.export_dataset("--time-series", "flow", "--time-start", "2020-10-01", "--time-step", "1d")
    script = SOURCE_DIRECTORY / "examples/table_ensemble/plot_percentiles.py"
    job.workspace.run_command(sys.executable, script, "export.nc", "flow", "bands.png")
    assert (job.workspace.directory / "bands.png").read_bytes().startswith(b"\x89PNG")


@pytest.mark.parametrize(
    ("options", "expected_units"),
    [
        (["--units", "2-4,42-44"], [2, 3, 4, 42, 43, 44]),
        (["--status", "failed"], [FAILED_UNIT]),
        (["--where", "key>0", "--where", "reaches[1].length <= 1.5"], [0, 5, 10, 15]),
        (["--where", "hash=18446744073709551614"], [1]),
        (["--where", "flow[2]>0", "--units", "0-8"], [3, 7]),
        (["--highest", 2, "--by", "volume"], [198, 199]),
        (["--lowest", 2, "--by", "key", "--units", "0-10"], [8, 9]),
        (["--where", "key>1e30"], []),
        (["--where", "depth[1][2]>=1.6666666", "--where", "depth[1][2]<=2.3333333"], [0, 1, 2]),
        (["--where", "depth[1][2]=2.6666667"], [3]),
    ],
)
def test_filters_select_the_same_units_in_both_formats(job, options, expected_units):
    assert list_units(job.export_rows(*options)) == expected_units
    assert list(job.export_dataset(*options).realization) == expected_units


def test_fields_and_raw_text(job):
    row = job.export_rows("--fields", "name,reaches.code", "--raw-text")[1]
    assert list(row) == ["unit_id", "status", "name", "reaches[0].code", "reaches[1].code", "error"]
    assert row["name"] == '=m,"1"'


@pytest.mark.parametrize(
    ("options", "expected_text"),
    [
        (["--fields", "flwo"], "no field 'flwo'"),
        (["--units", "5-200"], "the run has 200 units"),
        (["--where", "depth>1"], "expected one number"),
        (["--where", "kye>1"], "kye"),
        (["--where", "key"], "not a comparison"),
        (["--time-series", "key", "--time-start", "2020-10-01", "--time-step", "1d"], "not an array"),
        (["--time-series", "flow", "--time-start", "01/02/2020", "--time-step", "1d"], "not a date"),
    ],
)
def test_invalid_options_leave_no_file(job, options, expected_text):
    completed = job.workspace.run_metacomm(
        "export", "output", "--output", "bad.nc", *options, expected_status=2
    )
    assert expected_text in completed.stderr
    assert not list(job.workspace.directory.glob("bad.nc*"))


def test_full_device_is_an_error(job):
    completed = job.workspace.run_metacomm("export", "output", "--output", "/dev/full", expected_status=1)
    assert "No space left" in completed.stderr


def test_executable_does_not_link_libnetcdf(job, prefix):
    assert "netcdf" not in job.workspace.run_command("ldd", prefix / "bin/metacomm").stdout


def test_export_during_the_run(workspace, typed_ensemble):
    job = workspace.start_job(typed_ensemble, 100_000, 10, options=["--workers", 2])
    saved_count = job.wait_for_saved_count(20)["saved_count"]
    dataset = job.export_dataset()
    assert saved_count <= dataset.sizes["realization"] < 100_000
    assert list(dataset.key.values) == [get_key(int(unit)) for unit in dataset.realization]
