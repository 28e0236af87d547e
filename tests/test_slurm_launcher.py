"""The Slurm launcher, against a real Slurm."""

import os

import psutil
import pytest
from cluster_services import SlurmCluster
from harness import wait_until
from launcher_support import (
    assign_ports,
    fail_submit_host,
    find_processes_named,
    finish_job,
    hold_unit,
    kill_at_once,
    wait_for_workers,
)
from revision_support import UNIT_COUNT, Probe, export_column


@pytest.fixture
def program(compile_program):
    return [compile_program("programs/scheduling_probe.c"), 60, 1, 4]


@pytest.fixture
def cluster(workspace):
    return SlurmCluster(workspace)


def write_configuration(workspace, *options, **slurm_settings):
    slurm = {"nodes": 2, "options": ["--time=10", *options]} | slurm_settings
    site = {"name": "batch", "launcher": "slurm", "workers": 3, "address": "127.0.0.1", "slurm": slurm}
    sites = assign_ports([{"name": "home", "workers": 0}, site])
    return workspace.write_configuration(sites, max_attempts=1, reissue_timeout="5s")


def wait_for_worker_processes(job, minimum_incarnation=0):
    """Returns the status entries of the three workers. The master can know of them before the supervisor."""

    def find_workers():
        entries = [
            entry for entry in job.find_processes("worker") if entry["incarnation"] >= minimum_incarnation
        ]
        return entries if len(entries) == 3 else None

    entries = wait_until(find_workers, description="three worker processes")
    wait_for_workers(job, 3)
    return entries


def test_automatic_workers_take_whole_nodes(workspace, cluster, program):
    processors = sorted(os.sched_getaffinity(0))[:2]
    site = {"name": "batch", "launcher": "slurm", "workers": "auto", "address": "127.0.0.1"}
    site |= {"slurm": {"nodes": 2}, "command_prefix": ["taskset", "-c", ",".join(map(str, processors))]}
    configuration = workspace.write_configuration(assign_ports([{"name": "home", "workers": 0}, site]))
    hold_path = hold_unit(workspace)
    job = workspace.start_job(*program, configuration=configuration)
    wait_for_workers(job, 2 * len(processors))
    wait_until(lambda: len(job.find_processes("worker")) == 2 * len(processors))
    assert " CPUs=4 " in workspace.run_command("scontrol", "show", "step").stdout
    finish_job(job, hold_path)


def test_allocation_is_renewed_and_outlives_a_failed_node(workspace, cluster, program):
    # Units keep running through both faults: 3 workers need over 2 minutes for these.
    delay_path = workspace.write_file("slow", "")
    job = workspace.start_job(program[0], 2000, 0, 4, configuration=write_configuration(workspace))
    job.wait_for_saved_count(1)
    first_workers = wait_for_worker_processes(job)
    [first_id] = cluster.list_jobs()
    assert [entry["host"] for entry in first_workers] == ["node1", "node1", "node2"]

    # Slurm ends a cancelled job as it ends one whose time is up: with SIGTERM, then SIGKILL.
    workspace.run_command("scancel", first_id)
    second_workers = wait_for_worker_processes(job, max(entry["incarnation"] for entry in first_workers) + 1)
    [second_id] = cluster.list_jobs()
    assert second_id != first_id

    failed_node = second_workers[0]["host"]
    workspace.run_command("scontrol", "update", f"NodeName={failed_node}", "State=DOWN", "Reason=test")
    wait_for_workers(job, 1)
    assert cluster.list_jobs() == [second_id]
    status = job.wait_for_saved_count(job.get_status()["saved_count"] + 10)
    assert status["failed_count"] == 0
    finish_job(job, delay_path)
    assert job.get_status()["saved_count"] == 2000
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
    first_workers = wait_for_worker_processes(job)
    [first_id] = cluster.list_jobs()
    workspace.run_command("scancel", "--signal=KILL", first_id)
    wait_until(lambda: not any(psutil.pid_exists(entry["pid"]) for entry in first_workers))
    probe.release()
    job.wait_for_exit()
    assert export_column(job, "version") == [1] * UNIT_COUNT


@pytest.mark.parametrize("options", [[], ["--hold", "--job-name=flood"]], ids=["running", "pending"])
@pytest.mark.parametrize("kills_agent", [False, True])
def test_allocation_of_a_killed_srun_is_released(workspace, cluster, program, options, kills_agent):
    hold_unit(workspace)
    job = workspace.start_job(*program, configuration=write_configuration(workspace, *options))
    [first_id] = wait_until(cluster.list_jobs)
    status = job.wait_for_status(
        lambda status: len(status["agents"]) == 2 and (options or status["saved_count"])
    )
    agents = [psutil.Process(agent["pid"]) for agent in status["agents"] if agent["site"] == "batch"]
    kill_at_once(find_processes_named(workspace, "srun") + (agents if kills_agent else []))
    wait_until(lambda: (job_ids := cluster.list_jobs()) and first_id not in job_ids)
    assert len(cluster.list_jobs()) == 1

    job.process.terminate()
    kill_at_once(find_processes_named(workspace, "srun"))
    job.wait_for_exit(3)
    wait_until(lambda: not cluster.list_jobs())


def test_allocation_releases_itself_when_the_submit_host_fails(workspace, cluster, program):
    hold_unit(workspace)
    job = workspace.start_job(*program, configuration=write_configuration(workspace))
    wait_for_workers(job, 3)
    fail_submit_host(job)
    assert cluster.list_jobs()
    wait_until(lambda: not cluster.list_jobs())


def test_pending_allocation_of_a_failed_submit_host_ends_when_it_is_granted(workspace, cluster, program):
    job = workspace.start_job(*program, configuration=write_configuration(workspace, "--hold"))
    [job_id] = wait_until(cluster.list_jobs)
    fail_submit_host(job)
    workspace.run_command("scontrol", "release", job_id)
    wait_until(lambda: not cluster.list_jobs())


def test_allocation_releases_itself_when_its_workers_drain_without_srun(workspace, cluster, program):
    workspace.write_file("slow", "")
    job = workspace.start_job(program[0], 2000, 0, 4, configuration=write_configuration(workspace))
    wait_for_worker_processes(job)
    [job_id] = cluster.list_jobs()
    [agent] = [
        psutil.Process(agent["pid"]) for agent in job.get_status()["agents"] if agent["site"] == "batch"
    ]
    agent.suspend()  # It releases nothing, and its gateways still take the workers' last results.
    kill_at_once(find_processes_named(workspace, "srun"))
    workspace.run_command("scancel", "--signal=TERM", f"{job_id}.0", expected_status=None)
    wait_until(lambda: job_id not in cluster.list_jobs())


def test_members_get_neither_the_job_step_nor_the_limits_of_the_submit_host(workspace, cluster):
    workspace.write_file("table.csv", "x\n1\n")
    arguments = ["--config", write_configuration(workspace), "--output", "output", "--table", "table.csv"]
    command = ["metacomm", "run", *arguments, "--", "sh", "-c", "ulimit -t; env"]
    workspace.run_command("prlimit", "--cpu=1234:", *command)
    workspace.run_metacomm("extract", "output", "--output", "files")
    limit, *assignments = (workspace.directory / "files/0/stdout").read_text().splitlines()
    assert limit == "unlimited"
    names = {assignment.split("=")[0] for assignment in assignments}
    assert "SLURM_JOB_ID" in names
    assert not names & {"SLURM_STEP_ID", "SLURM_STEPID", "SLURM_PROCID", "SLURM_NODELIST", "SLURM_JOBID"}


def test_small_allocations_start_as_they_are_granted(workspace, cluster, program):
    workspace.run_command("scontrol", "update", "NodeName=node[2-3]", "State=DRAIN", "Reason=test")
    hold_path = hold_unit(workspace)
    configuration = write_configuration(workspace, "--exclusive", nodes=3, nodes_per_allocation=1)
    job = workspace.start_job(*program, configuration=configuration)
    wait_for_workers(job, 1)
    wait_until(lambda: len(cluster.list_jobs()) == 3)
    workspace.run_command("scontrol", "update", "NodeName=node2", "State=RESUME")
    wait_for_workers(job, 2)
    finish_job(job, hold_path)
    wait_until(lambda: not cluster.list_jobs())
