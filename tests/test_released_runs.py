"""Runs that release 0.1.0 stored, with their spools, gateway state, replicas and job directories."""

import csv
import shutil
import tarfile

import pytest
from harness import Job
from released_runs import scenarios

pytestmark = [
    pytest.mark.parametrize("interface", ["api", "table"]),
    pytest.mark.parametrize("launcher", ["local", "ssh"]),
]


@pytest.fixture
def extract_run(workspace, compile_program, interface, launcher):
    def extract(state):
        """Returns the stored job and the rows that the release exported from it."""
        with tarfile.open(scenarios.ARCHIVE_DIRECTORY / f"{interface}_{launcher}_{state}.tar.xz") as archive:
            archive.extractall(workspace.directory)
        scenarios.write_inputs(workspace)
        scenarios.write_configuration(workspace, launcher)
        shutil.copy(compile_program("programs/scheduling_probe.c"), workspace.directory)
        workspace.write_file("starts", "")
        return Job(workspace, workspace.directory / "output", None), read_rows(
            workspace.directory / "exported.csv"
        )

    return extract


def read_rows(path):
    with path.open(newline="") as file:
        return list(csv.DictReader(file))


def check_complete_results(job, interface, launcher):
    """The results equal those of the finished run, belong to revision 1, and were not computed again."""
    with tarfile.open(scenarios.ARCHIVE_DIRECTORY / f"{interface}_{launcher}_finished.tar.xz") as archive:
        archive.extract("exported.csv", job.workspace.directory)
    job.verify_results()
    assert job.export_rows() == read_rows(job.workspace.directory / "exported.csv")
    assert {row.get("revision", "1") for row in job.export_rows("--provenance")} == {"1"}
    assert (job.workspace.directory / "starts").read_text() == ""


def test_finished_run_opens_and_replays(workspace, extract_run, interface, launcher):
    job, rows = extract_run("finished")
    assert len(rows) == scenarios.UNIT_COUNT
    assert job.get_status()["state"] == "complete"
    check_complete_results(job, interface, launcher)
    assert len(job.export_dataset()["status"]) == scenarios.UNIT_COUNT
    scenarios.start_run(workspace, interface, launcher).wait_for_exit()
    check_complete_results(job, interface, launcher)


def test_interrupted_run_resumes_with_its_spooled_results(workspace, extract_run, interface, launcher):
    job, rows = extract_run("interrupted")
    assert job.get_status()["saved_count"] == scenarios.SAVED_COUNT
    assert job.export_rows() == rows
    scenarios.write_configuration(workspace, launcher, worker_count=0)
    scenarios.start_run(workspace, interface, launcher).wait_for_exit()
    check_complete_results(job, interface, launcher)


def test_lost_log_is_copied_from_the_stored_replicas(workspace, extract_run, interface, launcher):
    job, _ = extract_run("finished")
    shutil.rmtree(job.output_directory / "log")
    scenarios.start_run(workspace, interface, launcher).wait_for_exit()
    check_complete_results(job, interface, launcher)


def test_interrupted_run_without_spools_computes_the_rest(workspace, extract_run, interface, launcher):
    job, _ = extract_run("interrupted")
    for directory in list(workspace.directory.glob("**/gateways/away-*")):
        shutil.rmtree(directory)
    scenarios.start_run(workspace, interface, launcher).wait_for_exit()
    started_units = {
        int(line.split()[0]) for line in (workspace.directory / "starts").read_text().splitlines()
    }
    assert started_units == set(range(scenarios.SAVED_COUNT, scenarios.UNIT_COUNT))
    workspace.write_file("starts", "")
    check_complete_results(job, interface, launcher)
