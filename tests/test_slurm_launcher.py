"""The Slurm launcher, against a real Slurm."""

import psutil
import pytest
from cluster_services import SlurmCluster
from harness import wait_until
from launcher_support import assign_ports, wait_for_workers
from revision_support import UNIT_COUNT, Probe, export_column


@pytest.fixture
def program(compile_program):
    return [compile_program("programs/scheduling_probe.c"), 60, 1, 4]


@pytest.fixture
def cluster(workspace):
    return SlurmCluster(workspace)


def write_configuration(workspace, *options):
    slurm = {"nodes": 2, "options": ["--time=10", *options]}
    site = {"name": "batch", "launcher": "slurm", "workers": 3, "address": "127.0.0.1", "slurm": slurm}
    return workspace.write_configuration(assign_ports([{"name": "home", "workers": 0}, site]), max_attempts=1)


def test_allocation_is_renewed_and_outlives_a_failed_node(workspace, cluster, program):
    job = workspace.start_job(program[0], 1_000_000, 20, 4, configuration=write_configuration(workspace))
    job.wait_for_saved_count(1)
    wait_for_workers(job, 3)
    [first_id] = cluster.list_jobs()
    first_workers = job.find_processes("worker")
    assert [entry["host"] for entry in first_workers] == ["node1", "node1", "node2"]

    # Slurm ends a cancelled job as it ends one whose time is up: with SIGTERM, then SIGKILL.
    workspace.run_command("scancel", first_id)
    latest_incarnation = max(entry["incarnation"] for entry in first_workers)
    wait_until(
        lambda: sum(entry["incarnation"] > latest_incarnation for entry in job.find_processes("worker")) == 3
    )
    wait_for_workers(job, 3)
    [second_id] = cluster.list_jobs()
    assert second_id != first_id

    failed_node = job.find_processes("worker", rank=1)[0]["host"]
    workspace.run_command("scontrol", "update", f"NodeName={failed_node}", "State=DOWN", "Reason=test")
    wait_for_workers(job, 1)
    assert cluster.list_jobs() == [second_id]
    status = job.wait_for_saved_count(job.get_status()["saved_count"] + 10)
    assert status["failed_count"] == 0
    job.process.terminate()
    job.wait_for_exit(3)
    wait_until(lambda: not cluster.list_jobs())


def test_refused_and_pending_allocations_do_not_hang_the_launcher(workspace, cluster, program):
    configuration = write_configuration(workspace, "--partition=missing")
    assert (
        "partition"
        in workspace.run_job(*program, configuration=configuration, expected_status=2).read_output()
    )

    job = workspace.start_job(*program, configuration=write_configuration(workspace, "--hold"))
    wait_until(cluster.list_jobs)
    job.process.terminate()
    job.wait_for_exit(3)
    assert cluster.list_jobs() == []


def test_colon_arguments_and_output_mode_do_not_reach_srun(workspace, cluster, program):
    script = 'test "$1 $2" = ": ::" && exec "$0" 6 1 4'
    job = workspace.run_job(
        *["sh", "-c", script, program[0], ":", "::"],
        configuration=write_configuration(workspace),
        environment={"SLURM_STDOUTMODE": "task.out"},
    )
    job.verify_results()
    assert not (workspace.directory / "task.out").exists()


def test_mpi_program_runs_in_one_allocation(workspace, cluster, compile_program):
    program = compile_program("programs/launcher_mpi.c")
    job = workspace.run_job(program, configuration=write_configuration(workspace))
    assert job.read_output().count("rank 3 of 4 at batch has 6") == 1
    wait_until(lambda: not cluster.list_jobs())


def test_next_allocation_runs_the_program_that_the_job_started_with(workspace, cluster):
    probe = Probe(workspace, "version")
    probe.options = ["--config", write_configuration(workspace)]
    job = probe.start_held()
    probe.change(2)
    [first_id] = cluster.list_jobs()
    first_workers = job.find_processes("worker")
    workspace.run_command("scancel", "--signal=KILL", first_id)
    wait_until(lambda: not any(psutil.pid_exists(entry["pid"]) for entry in first_workers))
    probe.release()
    job.wait_for_exit()
    assert export_column(job, "version") == [1] * UNIT_COUNT
