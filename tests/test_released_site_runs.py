"""Studies, stored fields and replica sites of earlier releases open whole, and keep their saved rows."""

import json
import shutil
import tarfile

import numpy
import pytest
import xarray
from harness import Job
from released_runs import site_runs

pytestmark = pytest.mark.parametrize("release", ["0.5.0"])
ROWS = range(site_runs.ROW_COUNT)
TABLE_ROWS = {f"flood {row}" for row in ROWS}
# The condition of the stage "flood" skips row 0.
STUDY_ROWS = (
    {f"runoff {row}" for row in ROWS} | TABLE_ROWS - {"flood 0"} | {f"annual {row // 2}" for row in ROWS}
)


def extract_run(workspace, release, scenario, state):
    """Returns the stored job, and the saved rows that the release exported from it."""
    with tarfile.open(site_runs.get_archive_path(release, scenario, state)) as archive:
        archive.extractall(workspace.directory)
    site_runs.write_inputs(workspace, scenario)
    for site in ("home", "away"):
        workspace.write_file(f"control/started-{site}", "")
    stored_rows = json.loads((workspace.directory / "saved_rows.json").read_text())
    return Job(workspace, workspace.directory / "output", None), stored_rows


def check_summaries(job):
    hazard = xarray.load_dataset(job.output_directory / "summaries/hazard.nc")
    annual_maxima = numpy.array([[row, 2 * row, 0.5] for row in ROWS[1::2]])
    numpy.testing.assert_array_equal(hazard["depth_mean"], annual_maxima.mean(axis=0))
    numpy.testing.assert_array_equal(hazard["depth_largest"][0], annual_maxima[-2])
    numpy.testing.assert_array_equal(hazard["depth_exceedance_count"][0], (annual_maxima > 4).sum(axis=0))
    peaks = xarray.load_dataset(job.output_directory / "summaries/peaks.nc")
    assert peaks["peak_quantile"].item() == numpy.median(ROWS)


def resume_and_check_rows(workspace, scenario, stored_rows):
    job = site_runs.start_run(workspace, scenario)
    job.wait_for_exit()
    rows = site_runs.export_saved_rows(job, scenario)
    assert set(rows) == (STUDY_ROWS if scenario == "study" else TABLE_ROWS)
    assert {key: rows[key] for key in stored_rows} == stored_rows
    started_rows = set((workspace.directory / "control/starts").read_text().splitlines())
    assert started_rows == set(rows) - set(stored_rows)
    workspace.run_metacomm("verify", "output", "--stored-fields")
    if scenario == "study":
        check_summaries(job)


@pytest.mark.parametrize("state", ["finished", "interrupted"])
@pytest.mark.parametrize("scenario", site_runs.SCENARIOS)
def test_run_opens_whole_and_resumes(workspace, release, scenario, state):
    job, stored_rows = extract_run(workspace, release, scenario, state)
    assert len(stored_rows) >= site_runs.FIRST_HELD_ROW
    assert site_runs.export_saved_rows(job, scenario) == stored_rows
    if (scenario, state) == ("study", "finished"):
        check_summaries(job)
    resume_and_check_rows(workspace, scenario, stored_rows)


@pytest.mark.parametrize("state", ["finished", "interrupted"])
def test_lost_log_is_copied_from_the_stored_replica_sites(workspace, release, state):
    job, stored_rows = extract_run(workspace, release, "replicas", state)
    shutil.rmtree(job.output_directory / "log")
    resume_and_check_rows(workspace, "replicas", stored_rows)
