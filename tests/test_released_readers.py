"""A resumed run never mixes values that release 0.5.0 has misread with right ones."""

import tarfile

import netCDF4
import pytest
from harness import Job
from released_runs import reader_runs


def reopen_run(workspace, name):
    """Returns the stored run, whose second unit must run again."""
    with tarfile.open(reader_runs.get_archive_path("0.5.0")) as archive:
        archive.extractall(workspace.directory)
    retry_second_unit(workspace, name)
    return Job(workspace, workspace.directory / name, None)


def retry_second_unit(workspace, name):
    workspace.run_metacomm("retry", name, "--units", "1", *(["--stage", "flood"] * name.endswith("_study")))


def list_values(job):
    rows = [row for row in job.export_rows("--fields", "v") if row["status"] == "saved"]
    return [" ".join(value for key, value in row.items() if key.startswith("v")) for row in rows]


@pytest.mark.parametrize(
    ("name", "feature", "expected"),
    [
        ("station", "a river station", "3.5 4.5"),
        ("marker", "a number of missing_text", "1.5 nan"),
        ("scale", "a scale or an offset", "0.5 1 1.5 2"),
        ("scale_study", "a scale or an offset", "0.5 1 1.5 2"),
    ],
)
def test_misread_run_is_refused_until_it_is_recomputed(workspace, name, feature, expected):
    old_values = list_values(reopen_run(workspace, name))[0]
    assert old_values != expected
    # The first refusal has replaced table.bin.
    for _ in range(2):
        job = reader_runs.run_members(workspace, name, expected_status=2)
        assert feature in job.read_output() and "add --recompute" in job.read_output()
        assert list_values(job) == [old_values]
    job = reader_runs.run_members(workspace, name, "--accept-changes", expected_status=2)
    assert expected not in list_values(job)
    assert list_values(reader_runs.run_members(workspace, name, "--recompute")) == [expected] * 2
    # From now on, the log has the version of the current readers.
    retry_second_unit(workspace, name)
    (workspace.directory / name / "table.bin").write_text("damaged")
    assert list_values(reader_runs.run_members(workspace, name)) == [expected] * 2


def test_resumed_study_keeps_the_dimensions_of_its_saved_rows(workspace):
    reopen_run(workspace, "shape_study")
    for options, has_coordinates in ([], False), (["--recompute"], True):
        job = reader_runs.run_members(workspace, "shape_study", *options)
        with netCDF4.Dataset(job.output_directory / "summaries/hazard.nc") as summary:
            assert summary.member_count == 2
            assert summary["v_maximum"][...].ravel().tolist() == [1, 2, 3, 4]
            assert ("x" in summary.variables) == has_coordinates
