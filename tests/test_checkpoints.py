"""Checkpoints through the ensemble API, and time limits."""

import signal

import pytest
from checkpoint_support import (
    list_checkpoint_files,
    read_checkpoints,
    wait_for_checkpoint,
    wait_for_trace,
    write_configuration,
)
from harness import wait_until
from launcher_support import assign_ports, finish_job, wait_for_workers


@pytest.fixture
def probe(compile_program):
    return compile_program("programs/checkpoint_probe.c")


@pytest.fixture
def hold_path(workspace):
    return workspace.write_file("hold", "")


@pytest.mark.parametrize(("suffix", "compiler"), [("c", "mpicc"), ("cc", "mpicxx"), ("f90", "mpifort")])
def test_attempt_continues_from_the_checkpoint_of_a_killed_one(
    workspace, compile_program, hold_path, suffix, compiler
):
    program = compile_program(f"programs/checkpoint_probe.{suffix}", compiler=f"{compiler}.metacomm")
    job = workspace.start_job(program, configuration=write_configuration(workspace))
    wait_for_checkpoint(workspace)
    job.kill_process("worker")
    first_step, second_step = wait_for_trace(workspace, 2)
    finish_job(job, hold_path)
    [row] = job.export_rows("--provenance")
    assert first_step == "-1"
    assert int(second_step) >= 0
    assert (row["value"], row["restart_count"]) == (second_step, "1")
    assert list_checkpoint_files(workspace) == []


def test_continued_result_is_no_reference_for_another_context(workspace, probe, hold_path):
    configuration = write_configuration(workspace, live_variables=["MODEL_SETTING"])
    job = workspace.start_job(probe, configuration=configuration)
    wait_for_checkpoint(workspace)
    job.kill_process("worker")
    wait_for_trace(workspace, 2)
    finish_job(job, hold_path)
    # An attempt from the start has another result, as with a model whose restart file is not exact.
    workspace.run_job(probe, configuration=configuration, environment={"MODEL_SETTING": "1"})


@pytest.mark.parametrize(
    ("name", "has_recorded_values", "live_variables", "is_continued"),
    [
        ("MODEL_SETTING", True, [], True),
        ("MODEL_SETTING", False, [], False),
        ("MODEL_SETTING", False, ["MODEL_*"], True),
        ("OMP_NUM_THREADS", True, [], False),
    ],
    ids=["restored", "not_restored", "declared", "thread_count"],
)
def test_checkpoint_is_not_continued_with_other_variables(
    workspace, probe, hold_path, name, has_recorded_values, live_variables, is_continued
):
    configuration = write_configuration(workspace, live_variables=live_variables)
    workspace.start_job(probe, configuration=configuration)
    wait_for_checkpoint(workspace)
    workspace.kill_live_processes()
    hold_path.unlink()
    if not has_recorded_values:
        for path in workspace.directory.glob("output/workers/environments/*"):
            if path.suffix != ".checkpoint":
                path.unlink()
    job = workspace.run_job(probe, configuration=configuration, environment={name: "2"})
    [row] = job.export_rows("--provenance")
    assert (row["value"] != "-1", row["restart_count"]) == (is_continued, "1" if is_continued else "0")


def test_status_lists_a_unit_with_frequent_checkpoints(workspace, probe, hold_path):
    job = workspace.start_job(probe, configuration=write_configuration(workspace, checkpoint_interval="10ms"))
    job.wait_for_status(lambda status: any(unit["age_seconds"] > 1 for unit in status["running_units"]))
    finish_job(job, hold_path)


def test_newer_checkpoints_reset_the_count_of_kills(workspace, probe, hold_path):
    job = workspace.start_job(probe, configuration=write_configuration(workspace))
    # Without checkpoints, the 12th kill fails the unit.
    for attempt_count in range(1, 15):
        wait_for_trace(workspace, attempt_count)
        for _ in range(2):
            previous = read_checkpoints(workspace)
            wait_until(lambda previous=previous: set(read_checkpoints(workspace)) - set(previous))
        job.kill_process("worker")
    steps = list(map(int, wait_for_trace(workspace, 15)))
    finish_job(job, hold_path)
    assert steps == sorted(set(steps))


@pytest.mark.parametrize("fault", ["error", "crash"])
def test_own_error_discards_the_checkpoint_without_counting(workspace, probe, hold_path, fault):
    job = workspace.start_job(probe, fault, configuration=write_configuration(workspace))
    wait_for_checkpoint(workspace)
    job.kill_process("worker")
    wait_until(lambda: wait_for_trace(workspace, 3)[-1] == "-1")
    job.wait_for_status(lambda status: "failed after continuing" in str(status["warnings"]))
    finish_job(job, hold_path)
    [row] = job.export_rows("--provenance")
    assert (row["value"], row["restart_count"]) == ("-1", "0")


@pytest.mark.parametrize("is_damaged", [False, True])
def test_checkpoint_outlives_the_whole_job_unless_it_is_damaged(workspace, probe, hold_path, is_damaged):
    configuration = write_configuration(workspace)
    workspace.start_job(probe, configuration=configuration)
    wait_for_checkpoint(workspace)
    workspace.kill_live_processes()
    for path in list_checkpoint_files(workspace) if is_damaged else []:
        if content := path.read_bytes():
            path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
    hold_path.unlink()
    [row] = workspace.run_job(probe, configuration=configuration).export_rows()
    assert (row["value"] == "-1") == is_damaged


@pytest.mark.parametrize("end", ["time_limit", "sigterm"])
def test_checkpoint_is_saved_once_more_before_a_known_end(workspace, probe, hold_path, end):
    job = workspace.start_job(
        probe, configuration=write_configuration(workspace, 0, checkpoint_interval="1h")
    )
    wait_for_workers(job, 0)
    command = ["metacomm", "worker", "--job", "output"]
    worker = workspace.start_command(
        *command, "--time-limit", "8s" if end == "time_limit" else "1h", "--", probe
    )
    wait_for_trace(workspace, 1)
    if end == "sigterm":
        worker.terminate()
        wait_for_checkpoint(workspace)
        worker.send_signal(signal.SIGINT)
    assert worker.wait(60) == (0 if end == "time_limit" else 3)
    # The gateway may still be syncing it.
    wait_for_checkpoint(workspace)
    hold_path.unlink()
    workspace.start_command(*command, "--", probe)
    job.wait_for_exit()
    assert int(job.export_rows()[0]["value"]) >= 0


@pytest.mark.parametrize("has_store", [False, True])
def test_checkpoint_is_kept_off_the_host_of_its_worker(workspace, probe, hold_path, has_store):
    site = {"name": "local", "launcher": "manual", "hosts": ["127.0.0.2", "127.0.0.3"], "workers": 2}
    if has_store:
        site["store_directory"] = str(workspace.directory / "store")
    configuration = workspace.write_configuration(
        assign_ports([site]), checkpoint_interval="50ms", log_replicas=0
    )
    job = workspace.start_job(probe, configuration=configuration)
    wait_until((job.output_directory / "run_id.json").exists)
    for index, host in enumerate(site["hosts"]):
        workspace.start_command("metacomm", "gateway", "--job", "output", "--index", index, "--host", host)
    # The checkpoints of unit 0 would go to gateway 0.
    wait_until(lambda: len(list(workspace.directory.glob("output/gateways/*"))) == 2)
    workspace.start_command("metacomm", "worker", "--job", "output", "--host", "127.0.0.2", "--", probe)
    pattern = "store/**/checkpoints/1/*" if has_store else "output/gateways/local-1/checkpoints/*"
    wait_until(lambda: list(workspace.directory.glob(pattern)))
    finish_job(job, hold_path)
