"""Input files of a C program, observed or declared (docs/files.md)."""

import pytest
from harness import disable_observer
from revision_support import UNIT_COUNT, Probe, export_column
from simulated_hosts import stop_processes

parametrize_observer = pytest.mark.parametrize("is_observed", [True, False], ids=["observed", "unobserved"])


class ProbeWithFile(Probe):
    """Its command names `file_name`. Each unit reads the file `external`, which may be missing."""

    def __init__(self, workspace, file_name, is_observed):
        super().__init__(workspace, file_name)
        sites = [{"name": "local", "workers": 2}]
        observation = {} if is_observed else disable_observer(*["external"] * (file_name == "external"))
        self.options = ["--config", workspace.write_configuration(sites, **observation)]

    def get_command(self):
        return [*super().get_command(), self.part]

    def kill_launch(self):
        stop_processes(self.workspace.find_live_processes)
        self.workspace.kill_live_processes()
        self.release()


@pytest.mark.parametrize("has_contents", [False, True])
@parametrize_observer
def test_file_that_a_killed_launch_has_written_is_not_compared(workspace, has_contents, is_observed):
    probe = ProbeWithFile(workspace, "summary", is_observed)
    if has_contents:
        probe.change(1)
    probe.start_held()
    with (workspace.directory / probe.part).open("a") as file:
        file.write("\nline" if has_contents else "1")
    probe.kill_launch()
    probe.run()


@parametrize_observer
def test_older_file_that_replaces_the_input_of_a_killed_launch_is_refused(workspace, is_observed):
    probe = ProbeWithFile(workspace, "external", is_observed)
    older_path = workspace.write_file("older", "2")
    probe.change(1)
    probe.start_held()
    probe.kill_launch()
    older_path.rename(workspace.directory / "external")
    assert "file external (" in probe.run(expected_status=2).read_output()


def test_new_file_that_changes_the_results_of_a_killed_launch_is_refused(workspace):
    probe = ProbeWithFile(workspace, "external", is_observed=True)
    probe.start_held()
    probe.change(0)
    probe.kill_launch()
    job = probe.run(expected_status=2)
    assert {row["external"] for row in job.export_rows("--status", "saved")} == {"1"}


def test_missing_declared_input_is_refused_before_any_result(workspace):
    job = ProbeWithFile(workspace, "external", is_observed=False).run(expected_status=2)
    assert "external, which `unobserved.inputs` names, is no file or directory" in job.read_output()
    assert job.get_status()["saved_count"] == 0


SHELL_COMMAND = f"exec ./model {UNIT_COUNT} 1 1 'external'"


@pytest.mark.parametrize("command", [["./wrapper"], ["sh", "wrapper"], ["sh", "-c", SHELL_COMMAND]])
@parametrize_observer
def test_file_that_a_shell_command_names_is_compared(workspace, command, is_observed):
    probe = ProbeWithFile(workspace, "external", is_observed)
    probe.get_command = lambda: command
    workspace.write_file("wrapper", f"#!/bin/sh\n{SHELL_COMMAND}\n", 0o755)
    probe.change(1)
    probe.run()
    probe.change(2)
    assert "file external (" in probe.run(expected_status=2).read_output()


@pytest.mark.parametrize("is_master_killed", [False, True])
@pytest.mark.parametrize("resumed_value", [1, 2])
def test_edit_of_an_input_stops_the_run(workspace, resumed_value, is_master_killed):
    probe = ProbeWithFile(workspace, "external", is_observed=True)
    probe.change(1)
    job = probe.start_held()
    if is_master_killed:
        with job.pause_process("master"):
            probe.change(2)
            job.kill_process("master")
    else:
        probe.change(2)
    probe.release()
    job.wait_for_exit(2)
    assert "file external (" in job.read_output()
    assert "file external (" in probe.run(expected_status=2).read_output()
    probe.change(resumed_value)
    job = probe.run("--accept-changes")
    assert export_column(job, "external")[-1] == resumed_value
    assert set(export_column(job, "external")) <= {1, resumed_value}


@pytest.mark.parametrize(
    "script",
    [
        "cp RAIN rain",
        "cp -pt . RAIN",
        "cp --target-directory=. RAIN",
        "cp \\\n -p RAIN \\\n rain",
        "[ -e RAIN ] || cp default RAIN; cat RAIN",
        "cp /dev/stdin rain < RAIN",
    ],
)
def test_edit_of_a_file_that_an_unobserved_member_copies_is_refused(workspace, script):
    workspace.write_file("table.csv", "x\n1\n")
    workspace.write_file("run.sh", script.replace("RAIN", str(workspace.directory / "data/rain")))
    configuration = workspace.write_configuration(
        [{"name": "local", "workers": 1}], **disable_observer("data")
    )
    options = {"configuration": configuration, "options": ["--table", "table.csv"]}
    for contents, expected_status in [("1", 0), ("2", 2)]:
        workspace.write_file("data/rain", contents)
        workspace.run_job("sh", "run.sh", "{x}", expected_status=expected_status, **options)


@pytest.mark.parametrize("is_master_killed", [False, True])
def test_removal_of_an_input_stops_the_run(workspace, is_master_killed):
    probe = Probe(workspace, "external")
    probe.change(2)
    job = probe.start_held()
    with job.pause_process("master"):
        (workspace.directory / "external").unlink()
        if is_master_killed:
            job.kill_process("master")
    probe.release()
    job.wait_for_exit(2)
    assert "external" in job.read_output()
    assert set(export_column(job, "external")) == {2}
