"""--checkpoint and --checkpoint-signal. A member continues its unit if it finds the file `state`."""

import contextlib
import signal

import psutil
import pytest
from checkpoint_support import read_checkpoints, wait_for_checkpoint, wait_for_trace, write_configuration
from launcher_support import wait_for_workers
from table_support import list_column, run_table, start_table


def start_members(workspace, script, *options, pattern="state", **settings):
    """The first attempt runs `script`, in which `mark` appends to the trace. Later ones print their files."""
    prologue = f"""mark() {{ echo "$1" >> {workspace.directory}/trace; }}
    idle() {{ while true; do sleep 0.05; done; }}
    if test -e {workspace.directory}/trace; then cat state* 2> /dev/null; exit 0; fi
    """
    workspace.write_file("model.sh", "#!/bin/bash\n" + prologue + script, 0o755)
    options = ["--checkpoint", pattern, *options]
    configuration = write_configuration(workspace, **settings)
    return start_table(workspace, "x\n1\n", "./model.sh", "{x}", options=options, configuration=configuration)


def finish_members(job):
    job.wait_for_exit()
    return list_column(job, "stdout")


@pytest.mark.parametrize(
    ("pattern", "second_write", "expected_text"),
    [
        ("state", "{ printf half; mark half; idle; } > state", "first"),
        ("state*", "{ printf half; mark half; idle; } > state.2", "first"),
        ("state", "printf half > new; mv new state; mark half; idle", "half"),
    ],
    ids=["in_place", "new_name", "renamed"],
)
def test_next_attempt_finds_the_latest_complete_version(workspace, pattern, second_write, expected_text):
    proceed_path = workspace.directory / "proceed"
    script = f"printf first > state; until test -e {proceed_path}; do sleep 0.05; done; {second_write}"
    options = ["--checkpoint-commit", pattern] if "*" in pattern else []
    job = start_members(workspace, script, *options, pattern=pattern)
    wait_for_checkpoint(workspace, b"first")
    proceed_path.touch()
    wait_for_trace(workspace, 1)
    wait_for_checkpoint(workspace, expected_text.encode())
    wait_for_later_polls(job)
    job.kill_process("worker")
    assert finish_members(job) == [expected_text]


def wait_for_later_polls(job):
    """Lets a second of the member's time pass, which is 20 checkpoint intervals."""
    age = job.wait_for_status(lambda status: status["running_units"])["running_units"][0]["age_seconds"]
    job.wait_for_status(lambda status: any(unit["age_seconds"] > age + 1 for unit in status["running_units"]))


def test_files_of_two_checkpoints_are_not_mixed(workspace):
    proceed_path = workspace.directory / "proceed"
    script = (
        f"printf old > state.1; printf old > state.2; until test -e {proceed_path}; do sleep 0.05; done; "
    )
    script += "printf new > state.1; mark half; sleep 1; kill -KILL $$"
    job = start_members(workspace, script, "--checkpoint-commit", "state.2", pattern="state.*")
    wait_for_checkpoint(workspace, b"oldold")
    proceed_path.touch()
    assert finish_members(job) == ["oldold"]


def test_file_of_a_killed_writer_is_never_used(workspace):
    script = "bash -c 'exec > state; printf half; kill -KILL $$'; mark half; idle"
    job = start_members(workspace, script)
    wait_for_trace(workspace, 1)
    wait_for_later_polls(job)
    assert read_checkpoints(workspace) == []
    job.kill_process("worker")
    assert finish_members(job) == [""]


def test_checkpoint_replaces_a_shared_input_in_one_attempt_only(workspace):
    workspace.write_file("state", "initial" * 15000)
    script = "printf later > new; mv new state; mark written; idle"
    job = start_members(workspace, script, "--shared-input", "state")
    wait_for_checkpoint(workspace, b"later")
    job.kill_process("worker")
    assert finish_members(job) == ["later"]
    workspace.run_metacomm("retry", "output", "--units", "0")
    assert finish_members(start_members(workspace, script, "--shared-input", "state")) == ["initial" * 15000]


@pytest.mark.parametrize("is_restored", [False, True])
def test_checkpoint_is_used_only_with_the_inputs_that_it_has_read(workspace, is_restored):
    input_path = workspace.write_file("rain.txt", "changed")
    script = f"cat {input_path} > state; mark written; idle"
    start_members(workspace, script)
    wait_for_checkpoint(workspace, b"changed")
    workspace.kill_live_processes()
    if is_restored:
        input_path.write_text("original")
    assert finish_members(start_members(workspace, script)) == ["" if is_restored else "changed"]


@pytest.mark.parametrize("changed_path", [None, "rain.txt", "second/helper", "first/helper"])
def test_checkpoint_is_used_only_with_its_shared_inputs_and_programs(workspace, changed_path):
    workspace.write_file("rain.txt", "1")
    workspace.write_file("second/helper", "#!/bin/sh\necho old\n", 0o755)
    directory = workspace.directory
    workspace.environment["PATH"] = f"{directory}/first:{directory}/second:{workspace.environment['PATH']}"
    arguments = ["helper > state; cat rain.txt; mark written; idle", "--shared-input", "rain.txt"]
    start_members(workspace, *arguments)
    wait_for_checkpoint(workspace, b"old\n")
    wait_for_trace(workspace, 1)
    workspace.kill_live_processes()
    if changed_path:
        workspace.write_file(changed_path, "#!/bin/sh\necho new\n", 0o755)
    assert finish_members(start_members(workspace, *arguments)) == ["" if changed_path else "old\n"]


@pytest.mark.parametrize("end", ["time_limit", "worker_sigterm", "job_sigterm"])
def test_signaled_member_writes_a_checkpoint_and_is_not_saved(workspace, end):
    script = "trap 'printf final > state; printf partial; exit 0' USR1 TERM; mark started; idle"
    job = start_members(
        workspace, script, "--checkpoint-signal", "USR1", worker_count=0, checkpoint_interval="1h"
    )
    wait_for_workers(job, 0)
    command = ["metacomm", "worker", "--job", "output"]
    program = (job.output_directory / "table_program").read_text().split()
    host = workspace.start_command(
        *command, "--time-limit", "8s" if end == "time_limit" else "1h", "--", *program
    )
    wait_for_trace(workspace, 1)
    if end != "time_limit":
        process = psutil.Process(host.pid)
        for target in [process, *process.children(recursive=True)] if end == "job_sigterm" else [process]:
            with contextlib.suppress(psutil.NoSuchProcess):
                target.send_signal(signal.SIGTERM)
    assert host.wait(60) == (0 if end == "time_limit" else 3)
    workspace.start_command(*command, "--", *program)
    assert finish_members(job) == ["final"]


@pytest.mark.parametrize("has_trap", [False, True])
def test_script_that_moves_the_answer_of_its_model_needs_a_trap(workspace, has_trap):
    model = f"trap 'printf final > new; exit' USR1; echo started >> {workspace.directory}/trace; "
    workspace.write_file("solver.sh", model + "while true; do sleep 0.05; done")
    script = (
        "trap 'mv new state; exit' USR1; " if has_trap else ""
    ) + f"bash {workspace.directory}/solver.sh; mv new state"
    job = start_members(workspace, script, "--checkpoint-signal", "USR1", max_attempts=2)
    wait_for_trace(workspace, 1)
    job.signal_process("worker", signal.SIGTERM)
    assert finish_members(job) == ["final" if has_trap else ""]


@pytest.mark.parametrize("remedy", [None, "checkpoint", "rename"])
def test_growing_output_is_in_the_checkpoint_or_prevents_it(workspace, remedy):
    path = "log" if remedy == "rename" else "flow"
    script = f"""test -e state || {{ echo 1 >> {path}; echo day1 > state; }}
    until test -e {workspace.directory}/proceed; do sleep 0.05; done
    echo 2 >> {path}; test -e flow || mv log flow"""
    options = ["--output-column", "flow=flow", "--checkpoint", "state"]
    if remedy == "checkpoint":
        options += ["--checkpoint", "flow", "--checkpoint-commit", "state"]
    configuration = write_configuration(workspace, max_attempts=3, ignored_paths=["proceed"])
    job = start_table(workspace, "x\n1\n", "sh", "-c", script, options=options, configuration=configuration)
    if remedy:
        wait_for_checkpoint(workspace, b"day1")
    else:
        job.wait_for_status(lambda status: "add --checkpoint 'flow'" in " ".join(status["warnings"]))
    job.kill_process("worker")
    workspace.write_file("proceed", "")
    job.wait_for_exit()
    (row,) = job.export_rows("--provenance")
    assert (row["flow"], row["restart_count"]) == (
        "2" if remedy == "rename" else "1 2",
        "1" if remedy else "0",
    )


def test_status_says_that_checkpoints_exceed_their_space(workspace):
    script = "head -c 600000 /dev/zero > state; mark written; idle"
    job = start_members(workspace, script, spool_size="4MB")
    job.wait_for_status(lambda status: any("spool_size" in warning for warning in status["warnings"]))
    assert read_checkpoints(workspace) == []


@pytest.mark.parametrize(
    "options",
    [
        ["--checkpoint", "/tmp/state"],
        ["--checkpoint", "../state"],
        ["--checkpoint-commit", "../state", "--checkpoint", "state"],
        ["--checkpoint-signal", "KILL", "--checkpoint", "state"],
    ],
)
def test_invalid_options_are_refused(workspace, options):
    job = run_table(workspace, "x\n1\n", "true", options=options, expected_status=2)
    assert " ".join(options[:2]) in job.read_output()
