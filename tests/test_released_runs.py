"""Runs that earlier releases stored, with their spools, gateway state, replicas and job directories."""

import csv
import shutil
import tarfile

import pytest
from harness import Job
from released_runs import scenarios

pytestmark = [
    pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0"]),
    pytest.mark.parametrize("interface", ["api", "table"]),
    pytest.mark.parametrize("launcher", ["local", "ssh"]),
]


@pytest.fixture
def extract_run(workspace, compile_program, release, interface, launcher):
    def extract(state):
        """Returns the stored job and the rows that the release exported from it."""
        shutil.copy(compile_program("programs/scheduling_probe.c"), workspace.directory)
        # From 0.2.0 on, a run needs its own executable, which the archive has. It loads today's library.
        workspace.environment["LD_LIBRARY_PATH"] = str(workspace.prefix / "lib")
        with tarfile.open(scenarios.get_archive_path(release, interface, launcher, state)) as archive:
            archive.extractall(workspace.directory)
        scenarios.write_inputs(workspace)
        scenarios.write_configuration(
            workspace, launcher, **scenarios.get_variable_settings(release, interface)
        )
        with tarfile.open(scenarios.get_archive_path(release, interface, launcher, "finished")) as archive:
            archive.extract("exported.csv", workspace.directory / "finished")
        workspace.write_file("starts", "")
        return Job(workspace, workspace.directory / "output", None), read_rows(
            workspace.directory / "exported.csv"
        )

    return extract


def read_rows(path):
    with path.open(newline="") as file:
        return list(csv.DictReader(file))


def list_started_units(workspace, release):
    """Omits the one execution of unit 0 with which a run since 0.3.0 checks the variables of this test."""
    units = [int(line.split()[0]) for line in (workspace.directory / "starts").read_text().splitlines()]
    if release >= "0.3.0" and 0 in units:
        units.remove(0)
    return units


def check_complete_results(job, release):
    """The results equal those of the finished run, belong to revision 1, and were not computed again."""
    job.verify_results()
    assert job.export_rows() == read_rows(job.workspace.directory / "finished/exported.csv")
    assert {row.get("revision", "1") for row in job.export_rows("--provenance")} == {"1"}
    assert list_started_units(job.workspace, release) == []


def test_finished_run_opens_and_replays(workspace, extract_run, release, interface, launcher):
    job, rows = extract_run("finished")
    assert len(rows) == scenarios.UNIT_COUNT
    assert job.get_status()["state"] == "complete"
    check_complete_results(job, release)
    assert len(job.export_dataset()["status"]) == scenarios.UNIT_COUNT
    scenarios.start_run(workspace, interface, launcher).wait_for_exit()
    check_complete_results(job, release)


def test_interrupted_run_resumes_with_its_spooled_results(
    workspace, extract_run, release, interface, launcher
):
    job, rows = extract_run("interrupted")
    assert job.get_status()["saved_count"] == scenarios.SAVED_COUNT
    assert job.export_rows() == rows
    settings = scenarios.get_variable_settings(release, interface)
    scenarios.write_configuration(workspace, launcher, worker_count=0, **settings)
    scenarios.start_run(workspace, interface, launcher).wait_for_exit()
    check_complete_results(job, release)


def test_lost_log_is_copied_from_the_stored_replicas(workspace, extract_run, release, interface, launcher):
    job, _ = extract_run("finished")
    shutil.rmtree(job.output_directory / "log")
    # The digest of a table's command depends on the directory in which the archive was made.
    options = ["--adopt"] if release != "0.1.0" and interface == "table" else []
    scenarios.start_run(workspace, interface, launcher, options).wait_for_exit()
    check_complete_results(job, release)


def test_interrupted_run_without_spools_computes_the_rest(
    workspace, extract_run, release, interface, launcher
):
    job, _ = extract_run("interrupted")
    for directory in list(workspace.directory.glob("**/gateways/away-*")):
        shutil.rmtree(directory)
    scenarios.start_run(workspace, interface, launcher).wait_for_exit()
    started_units = set(list_started_units(workspace, release))
    assert started_units == set(range(scenarios.SAVED_COUNT, scenarios.UNIT_COUNT))
    workspace.write_file("starts", "")
    check_complete_results(job, release)
