"""An attempt that a signal or a full file system has damaged is neither saved nor charged to its member."""

import contextlib
import signal
import sys

import psutil
import pytest
from harness import SOURCE_DIRECTORY, wait_until
from table_support import find_processes, format_numbered_table, list_column, run_table, start_table


def write_strict_configuration(workspace):
    return workspace.write_configuration([{"name": "home", "workers": 1}], max_attempts=1)


@pytest.mark.parametrize(
    ("signal_number", "trap", "victims"),
    [
        (signal.SIGTERM, "exit 0", ["worker", "model"]),
        (signal.SIGTERM, "exit 1", ["worker", "model"]),
        (signal.SIGTERM, "exit 0", ["reaper", "model"]),
        (signal.SIGUSR2, "exit 0", ["reaper", "model"]),
        (signal.SIGTERM, "exit 0", ["model"]),
        (signal.SIGTERM, "-", ["model"]),
        (signal.SIGHUP, "-", ["model"]),
        (signal.SIGKILL, "-", ["sleep"]),
    ],
)
def test_outside_signal(workspace, signal_number, trap, victims):
    marker = workspace.write_file("hold", "")
    script = f"trap '{trap}' TERM USR2; echo {{x}}; "
    script += f"if [ -e {marker} ]; then sleep 1000 & wait $! || exit; fi; echo end"
    job = start_table(
        workspace, "x\n1\n", "sh", "-c", script, configuration=write_strict_configuration(workspace)
    )
    sleeper = wait_until(lambda: find_processes(workspace, "sleep"))[0]
    marker.unlink()
    processes = dict(zip(["sleep", "model", "reaper", "worker"], [sleeper, *sleeper.parents()], strict=False))
    processes[victims[0]].send_signal(signal_number)
    for name in victims[1:]:
        # The first victim may have ended it already.
        with contextlib.suppress(psutil.NoSuchProcess):
            processes[name].send_signal(signal_number)
    job.wait_for_exit()
    assert list_column(job, "stdout") == ["1\nend\n"]


def test_signal_to_a_wrapped_model(workspace):
    marker = workspace.write_file("hold", "")
    model = f"trap 'exit 0' TERM; echo 1; if [ -e {marker} ]; then sleep 1000 & wait; fi; echo end"
    command = ["sh", "-c", 'sh -c "$1"; echo wrapper', "sh", model]
    job = start_table(workspace, "x\n1\n", *command, configuration=write_strict_configuration(workspace))
    process = wait_until(lambda: find_processes(workspace, "sleep"))[0].parent()
    marker.unlink()
    process.terminate()
    job.wait_for_exit()
    assert list_column(job, "stdout") == ["1\nend\nwrapper\n"]


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
@pytest.mark.parametrize(("shell", "consumer"), [("sh", ""), ("bash", " | cat")])
def test_wrapper_ignores_a_killed_model(workspace, signal_number, shell, consumer):
    duration = workspace.write_file("duration", "1000")
    script = f"sleep $(cat {duration}){consumer}; cat {duration}"
    job = start_table(
        workspace,
        "x\n1\n",
        shell,
        "-c",
        f"cat {duration}; {script}",
        configuration=write_strict_configuration(workspace),
    )
    process = wait_until(lambda: find_processes(workspace, "sleep"))[0]
    duration.write_text("0")
    process.send_signal(signal_number)
    job.wait_for_exit()
    assert list_column(job, "stdout") == ["00"]


@pytest.mark.parametrize("shell", ["sh", "bash"])
def test_script_ends_its_own_helpers(workspace, shell):
    script = "trap : EXIT; monitor() { while :; do sleep 0.05; done; }\n"
    for helper in ["sleep 1000", "(monitor)", "monitor", "eval exec sleep 1000", "true | sleep 1000"]:
        for kill in ["kill $pid", "kill -9 $pid", "echo $pid | xargs kill"]:
            script += f"{helper} & pid=$!; sleep 0.05; {kill}; wait\n"
    script += "sleep 1000 & pid=$!; sh -c 'kill $0' $pid; wait\n"
    script += "timeout -s KILL 0.5 sh -c 'sleep 1000; true'\n"
    script += "echo end"
    assert list_column(run_table(workspace, "x\n1\n", shell, "-c", script), "stdout") == ["end\n"]


def test_traced_model_behaves_as_without_a_tracer(workspace):
    """It can be stopped and continued, and may signal itself."""
    marker, pid_path = workspace.write_file("hold", ""), workspace.write_file("pid", "")
    script = f"trap 'echo handled' TERM; echo $$ > {pid_path}; "
    script += f"while [ -e {marker} ]; do sleep 0.05; done; kill $$"
    job = start_table(
        workspace, "x\n1\n", "sh", "-c", script, configuration=write_strict_configuration(workspace)
    )
    process = psutil.Process(int(wait_until(pid_path.read_text)))
    process.suspend()
    wait_until(lambda: process.status() == psutil.STATUS_TRACING_STOP)
    marker.unlink()
    process.resume()
    job.wait_for_exit()
    assert list_column(job, "stdout") == ["handled\n"]


def test_python_ignores_a_killed_child(workspace):
    duration = workspace.write_file("duration", "1000")
    script = f"import subprocess; print(subprocess.run(['sleep', open('{duration}').read()]).returncode)"
    configuration = write_strict_configuration(workspace)
    job = start_table(workspace, "x\n1\n", sys.executable, "-c", script, configuration=configuration)
    process = wait_until(lambda: find_processes(workspace, "sleep"))[0]
    duration.write_text("0")
    process.kill()
    job.wait_for_exit()
    assert list_column(job, "stdout") == ["0\n"]


def test_member_that_kills_its_helper_is_not_repeated(workspace):
    log = workspace.directory / "attempts"
    script = f"echo {{x}} >> {log}; for _ in $(seq 1000); do sleep 1000 & kill -9 $!; wait; done"
    configuration = write_strict_configuration(workspace)
    run_table(workspace, format_numbered_table(3), "sh", "-c", script, configuration=configuration)
    assert len(log.read_text().split()) == 3


@pytest.mark.parametrize("is_delayed", [False, True], ids=["write", "close"])
@pytest.mark.parametrize("writer", ["worker", "model"])
def test_exceeded_quota(workspace, writer, is_delayed):
    source = SOURCE_DIRECTORY / "tests/programs/storage_faults.c"
    workspace.run_command("cc", "-shared", "-fPIC", source, "-o", "storage_faults.so")
    flag = workspace.directory / "quota_exceeded"
    marker = workspace.write_file("first_attempt", "")
    scratch = workspace.directory.resolve() / "scratch"
    environment = {
        "LD_PRELOAD": str(workspace.directory / "storage_faults.so"),
        "ASAN_OPTIONS": "verify_asan_link_order=0",
        "QUOTA_DIRECTORY": str(scratch),
        "QUOTA_FLAG": str(flag),
    } | ({"QUOTA_IS_DELAYED": "1"} if is_delayed else {})
    options = ["--scratch-directory", scratch]
    script = f"exec 2> /dev/null; mv {marker} {flag}; /bin/echo {{x}} > state; cat state; true"
    if writer == "worker":
        workspace.write_file("state.tpl", "{x}\n")
        options += ["--template", "state.tpl"]
        script = f"cat state; if [ -e {marker} ]; then mv {marker} {flag}; fi"
    settings = {"configuration": write_strict_configuration(workspace), "environment": environment}
    job = start_table(workspace, format_numbered_table(3), "sh", "-c", script, options=options, **settings)
    wait_until(lambda: flag.exists() and flag.stat().st_size >= 4, description="injected errors")
    flag.unlink()
    job.wait_for_exit()
    assert list_column(job, "stdout") == ["0\n", "1\n", "2\n"]


def test_reported_write_error_is_not_saved(workspace):
    marker = workspace.write_file("full", "")
    script = f"if rm {marker}; then /bin/echo {{x}} > /dev/full; else echo {{x}}; fi; true"
    settings = {"configuration": write_strict_configuration(workspace), "environment": {"LC_ALL": "C"}}
    assert list_column(run_table(workspace, "x\n1\n", "sh", "-c", script, **settings), "stdout") == ["1\n"]


@pytest.mark.parametrize(("helper_output", "expected_status"), [("flow", "failed"), ("log", "saved")])
def test_background_process_outlives_the_command(workspace, helper_output, expected_status):
    script = f"echo {{x}} > flow; exec >> {helper_output}; sleep 1000 &"
    settings = {"configuration": write_strict_configuration(workspace), "options": ["--output-file", "flow"]}
    job = run_table(
        workspace, "x\n1\n", "sh", "-c", script, expected_status=int(expected_status == "failed"), **settings
    )
    assert list_column(job, "status") == [expected_status]
    assert ("still writing flow" in list_column(job, "error")[0]) == (expected_status == "failed")
