"""A revision runs in one recorded environment at each site."""

import os
import random
import stat

import pytest
from harness import wait_until
from table_support import format_numbered_table, list_column, run_table, start_table

# The model does not name the variables that it prints, as if an installed library read them. It has a side
# effect, so no check could repeat a saved unit.
HIDDEN_READER = 'env | grep ^HID | sort | tr "\\n" " " | tee "$1/report$METACOMM_UNIT_ID"'
NAMED_READER = 'printf "$RAIN_SCALE" | tee "$1/report$METACOMM_UNIT_ID"'


def run_rows(workspace, script, row_count, variables, *options, expected_status=0, **settings):
    """Runs the table with its first `row_count` rows, from a shell that also has `variables`."""
    original_environment = dict(workspace.environment)
    workspace.environment.update(variables)
    job = run_table(
        workspace,
        format_numbered_table(row_count),
        *["sh", "-c", script, "sh", str(workspace.directory)],
        options=["--append", *options],
        configuration=workspace.write_configuration([{"name": "local", "workers": 2}], **settings),
        expected_status=expected_status,
    )
    workspace.environment.clear()
    workspace.environment.update(original_environment)
    return job


def test_resumes_from_random_shells_have_the_first_values(workspace):
    generator = random.Random(1)
    names = [
        "HIDDEN_A",
        "HIDDEN_B",
        "SHLVL",
        "SSH_TTY",
        "TERM",
        "LOADEDMODULES",
        "_LMFILES_",
        "LANG",
        "EDITOR",
    ]
    run_rows(workspace, HIDDEN_READER, 2, {"HIDDEN_A": "first"})
    for row_count in (4, 6, 8):
        variables = {name: f"C{generator.randrange(1000)}" for name in generator.sample(names, 6)}
        variables["PATH"] = f"{workspace.environment['PATH']}:/opt/{row_count}/bin"
        job = run_rows(workspace, HIDDEN_READER, row_count, variables)
        assert "keep the values of" in job.read_output()
    assert [text.strip() for text in list_column(job, "stdout")] == ["HIDDEN_A=first"] * 8


def test_named_variable_is_refused_until_it_is_restored_or_accepted(workspace):
    run_rows(workspace, NAMED_READER, 2, {"RAIN_SCALE": "1"})
    job = run_rows(workspace, NAMED_READER, 4, {"RAIN_SCALE": "2"}, expected_status=2)
    assert 'live_variables = ["RAIN_SCALE"]' in job.read_output()
    run_rows(workspace, NAMED_READER, 4, {"RAIN_SCALE": "1"})
    job = run_rows(workspace, NAMED_READER, 6, {"RAIN_SCALE": "2"}, "--accept-changes")
    rows = job.export_rows("--provenance")
    assert [(row["stdout"], row["revision"]) for row in rows] == [("1", "1")] * 4 + [("2", "2")] * 2


def test_live_variable_has_its_current_value(workspace):
    script = f'test "$LICENSE_PORT" = "$(cat /proc/{os.getpid()}/root$1/port)" && printf 1'
    for row_count, port in ((2, "27000"), (4, "27001")):
        workspace.write_file("port", port)
        job = run_rows(workspace, script, row_count, {"LICENSE_PORT": port}, live_variables=["LICENSE_*"])
    assert list_column(job, "stdout") == ["1"] * 4


def test_corrected_search_path_applies_to_a_job_without_results(workspace):
    workspace.write_file("tools/solver", "#!/bin/sh\nprintf 1\n", 0o755)
    run_rows(workspace, "solver", 2, {}, expected_status=1, max_attempts=1)
    workspace.run_metacomm("retry", "output")
    variables = {"PATH": f"{workspace.environment['PATH']}:{workspace.directory}/tools"}
    assert list_column(run_rows(workspace, "solver", 2, variables), "stdout") == ["1", "1"]


def test_no_file_of_the_run_has_a_value(workspace):
    home = workspace.directory / "home"
    home.mkdir()
    for row_count, password in ((2, "Zq7x_first"), (4, "Zq7x_second")):
        job = run_rows(workspace, "printf 1", row_count, {"DATABASE_PASSWORD": password, "HOME": str(home)})
    assert "$DATABASE_PASSWORD" in job.read_output() and "Zq7x" not in job.read_output()
    assert not [
        path for path in job.output_directory.rglob("*") if path.is_file() and b"Zq7x" in path.read_bytes()
    ]
    private_paths = [*job.output_directory.glob("workers/environments/*"), home / ".local/state/metacomm/key"]
    assert [stat.S_IMODE(path.stat().st_mode) for path in private_paths] == [0o600] * 3


@pytest.mark.parametrize("damage", ["removed", "truncated"])
def test_resume_without_the_recorded_values_is_compared(workspace, damage):
    script = "env | grep ^HID | cut -d = -f 2"
    job = run_rows(workspace, script, 2, {"HIDDEN_A": "10"})
    for path in job.output_directory.glob("workers/environments/*"):
        path.unlink() if damage == "removed" else path.write_bytes(path.read_bytes()[:-1])
    job = run_rows(workspace, script, 4, {"HIDDEN_A": "20"}, expected_status=2)
    assert "does not reproduce a saved result" in job.read_output()


def test_resume_with_side_effects_and_without_the_recorded_values_is_refused(workspace):
    script = "env | grep ^HID | cut -d = -f 2 | tee $1/note.$METACOMM_UNIT_ID"
    job = run_rows(workspace, script, 2, {"HIDDEN_A": "10"})
    for path in job.output_directory.glob("workers/environments/*"):
        path.unlink()
    job = run_rows(workspace, script, 4, {"HIDDEN_A": "20"}, expected_status=2)
    assert 'live_variables = ["HIDDEN_A"]' in job.read_output()
    job = run_rows(workspace, script, 4, {"HIDDEN_A": "10"})
    assert list_column(job, "stdout") == ["10\n"] * 4


def test_added_worker_with_another_named_value_is_turned_away(workspace):
    workspace.environment["RAIN_SCALE"] = "1"
    script = f"echo $RAIN_SCALE >> {workspace.directory}/trace; sleep 1000"
    configuration = workspace.write_configuration([{"name": "local", "workers": 1}])
    job = start_table(workspace, format_numbered_table(2), "sh", "-c", script, configuration=configuration)
    wait_until((workspace.directory / "trace").exists, description="the first member")
    workspace.environment["RAIN_SCALE"] = "2"
    program = (job.output_directory / "table_program").read_text().split()
    host = workspace.start_command("metacomm", "worker", "--job", "output", "--", *program)
    assert host.wait(60) != 0
    assert (workspace.directory / "trace").read_text() == "1\n"
    job.wait_for_status(lambda status: status["state"] == "running")
