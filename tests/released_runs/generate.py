"""Writes the archives. In tests/: python3 -m released_runs.generate VERSION PREFIX_OF_THE_RELEASE"""

import sys
import tarfile
import tempfile
import time
from pathlib import Path

from harness import Workspace, wait_until

from released_runs import scenarios

SPOOL_SYNC_SECONDS = 5  # A gateway syncs a result about 2 s after it arrives, and reports that nowhere.


def interrupt_with_spooled_results(workspace, interface, launcher):
    units = range(scenarios.SAVED_COUNT, scenarios.UNIT_COUNT)
    hold_paths = [workspace.write_file(f"hold-{unit_id}", "") for unit_id in units]
    job = scenarios.start_run(workspace, interface, launcher)
    job.wait_for_saved_count(scenarios.SAVED_COUNT)
    starts_path = workspace.directory / "starts"
    wait_until(lambda: len(starts_path.read_text().splitlines()) >= scenarios.UNIT_COUNT)
    workspace.run_metacomm("testbed", "cut", "output", "away")
    for path in hold_paths:
        path.unlink()
    time.sleep(SPOOL_SYNC_SECONDS)
    workspace.run_metacomm("cancel", "output")
    job.wait_for_exit(3)
    assert job.get_status()["saved_count"] == scenarios.SAVED_COUNT
    return job


def write_archive(workspace, release, interface, launcher, state):
    """The archive has the job's directories, its program, and the release's export, exported.csv."""
    scenarios.write_inputs(workspace)
    workspace.compile_program("programs/scheduling_probe.c")
    settings = scenarios.get_variable_settings(release, interface)
    configuration = scenarios.write_configuration(workspace, launcher, scenarios.UNIT_COUNT, **settings)
    if launcher == "ssh":
        workspace.run_metacomm("init", "--config", configuration, "--job", "job")
    if state == "interrupted":
        job = interrupt_with_spooled_results(workspace, interface, launcher)
    else:
        job = scenarios.start_run(workspace, interface, launcher)
        job.wait_for_exit()
    workspace.run_metacomm("export", job.output_directory, "--output", "exported.csv")
    with tarfile.open(scenarios.get_archive_path(release, interface, launcher, state), "w:xz") as archive:
        for name in (
            "output",
            "job",
            "remote",
            "exported.csv",
            *(["scheduling_probe"] * (interface == "api")),
        ):
            if (workspace.directory / name).exists():
                archive.add(workspace.directory / name, name)


if __name__ == "__main__":
    for interface, launcher in [("api", "local"), ("api", "ssh"), ("table", "local"), ("table", "ssh")]:
        for state in ("finished", "interrupted"):
            with tempfile.TemporaryDirectory() as directory:
                write_archive(
                    Workspace(Path(sys.argv[2]), Path(directory)), sys.argv[1], interface, launcher, state
                )
