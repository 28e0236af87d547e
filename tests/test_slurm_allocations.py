"""When allocations are requested and released, and what members get inside them, against a real Slurm."""

import pytest
from checkpoint_support import wait_for_checkpoint
from cluster_services import SlurmCluster
from harness import declare_unobserved, wait_until
from launcher_support import assign_ports, finish_job, wait_for_workers
from notify_support import get_notify_command, wait_for_event
from table_support import format_numbered_table, list_column, run_table, start_table


@pytest.fixture
def cluster(workspace):
    return SlurmCluster(workspace)


def write_configuration(workspace, *options, site_settings=None, **slurm_settings):
    slurm = {"nodes": 2, "options": ["--time=10", *options]} | slurm_settings
    site = {"name": "batch", "launcher": "slurm", "workers": 2, "address": "127.0.0.1", "slurm": slurm}
    sites = assign_ports([{"name": "home", "workers": 0}, site | (site_settings or {})])
    return workspace.write_configuration(
        sites,
        max_attempts=1,
        checkpoint_interval="100ms",
        notify=get_notify_command(workspace),
        ignored_paths=[workspace.directory / "slow"],  # It only delays members.
    )


def test_paused_job_releases_its_allocation_until_it_is_resumed(workspace, cluster):
    hold_path = workspace.write_file("slow", "")
    script = f"test ! -e {hold_path} || sleep 1"
    configuration = write_configuration(workspace, idle_timeout="1s")
    job = start_table(workspace, format_numbered_table(500), "sh", "-c", script, configuration=configuration)
    job.wait_for_saved_count(1)
    workspace.run_metacomm("pause", "output")
    wait_until(lambda: not cluster.list_jobs())
    wait_for_workers(job, 0)
    assert not cluster.list_jobs()
    workspace.run_metacomm("resume", "output")
    finish_job(job, hold_path)
    assert job.get_status()["worker_death_count"] == 0


@pytest.mark.parametrize("signal_options", [[], ["--signal=KILL"]], ids=["cancelled", "killed"])
def test_last_unit_gets_another_allocation_and_its_checkpoint(workspace, cluster, signal_options):
    script = "test -e state || { printf first > state; sleep 1000; }; cat state"
    # The cluster gives each allocation a variable of its own.
    prolog = workspace.write_file("prolog", '#!/bin/sh\necho "export LOCAL_SCRATCH=/tmp/$$"\n', 0o755)
    configuration = write_configuration(workspace, f"--task-prolog={prolog}", nodes=1)
    options = ["--checkpoint", "state"]
    job = start_table(workspace, "x\n1\n", "sh", "-c", script, configuration=configuration, options=options)
    wait_for_checkpoint(workspace)
    job.wait_for_status(lambda status: status["running_count"] and not status["sites"][1]["startable_count"])
    workspace.run_command("scancel", *signal_options, *cluster.list_jobs())
    job.wait_for_exit()
    assert list_column(job, "stdout") == ["first"]


def test_request_that_can_never_start_is_reported(workspace, cluster):
    workspace.run_command("scontrol", "update", "PartitionName=batch", "MaxTime=5")
    job = start_table(workspace, "x\n1\n", "true", configuration=write_configuration(workspace))
    assert "reason Partition" in wait_for_event(workspace, "allocation_blocked")["message"]
    job.wait_for_status(lambda status: status["sites"][1]["slurm_reason"] == "PartitionTimeLimit")
    assert "PartitionTimeLimit" in workspace.run_metacomm("status", "output").stdout
    workspace.run_command("scontrol", "update", "PartitionName=batch", "MaxTime=20")
    job.wait_for_exit()


def test_successor_starts_before_the_allocation_ends(workspace, cluster):
    # Slurm's shortest limit is a minute, so squeue reports the end of the first job as imminent.
    # It replies once both workers have a member, since they start none after that end.
    hold_path, trace_path = workspace.write_file("hold", ""), workspace.write_file("trace", "")
    reply = f"until test $(wc -l < {trace_path}) -ge 2; do sleep 0.1; done; echo 1 0:03"
    script = f'case "$*" in *--jobs=1) {reply} ;; *) exec /usr/bin/squeue "$@" ;; esac'
    directory = workspace.write_file("bin/squeue", f"#!/bin/sh\n{script}\n", 0o755).parent
    job = start_table(
        workspace,
        format_numbered_table(4),
        *["sh", "-c", f"echo $SLURM_JOB_ID >> {trace_path}; while test -e {hold_path}; do sleep 0.1; done"],
        configuration=write_configuration(workspace),
        environment={"PATH": f"{directory}:{workspace.environment['PATH']}"},
    )
    wait_until(lambda: sorted(trace_path.read_text().split()) == ["1", "1", "2", "2"])
    assert sorted(cluster.list_jobs()) == ["1", "2"]
    finish_job(job, hold_path)
    assert job.get_status()["worker_death_count"] == 0


def test_srun_of_a_member_runs_on_its_node_with_exported_functions(workspace, cluster):
    job = run_table(
        workspace,
        format_numbered_table(8),
        *["bash", "-c", "load_module; echo $SLURMD_NODENAME $(srun printenv SLURMD_NODENAME)"],
        configuration=write_configuration(workspace, site_settings=declare_unobserved()),
        environment={"BASH_FUNC_load_module%%": "() { printf 'loaded '; }"},
    )
    assert set(list_column(job, "stdout")) <= {"loaded node1 node1\n", "loaded node2 node2\n"}


def test_run_inside_a_job_step_shares_its_processors(workspace, cluster):
    workspace.write_file("table.csv", "x\n1\n")
    configuration = write_configuration(workspace, nodes=1)
    arguments = ["--config", configuration, "--output", "output", "--table", "table.csv"]
    workspace.run_command("srun", "-n1", "-c2", "--time=10", "metacomm", "run", *arguments, "--", "true")


def test_warning_signal_reaches_the_member_and_ends_nothing(workspace, cluster):
    trace_path = workspace.directory / "trace"
    script = f'trap "echo signal >> {trace_path}" USR1; echo start >> {trace_path}; '
    script += f"until grep -q signal {trace_path}; do sleep 0.1; done"
    job = start_table(workspace, "x\n1\n", "bash", "-c", script, configuration=write_configuration(workspace))
    wait_until(trace_path.exists)
    workspace.run_command("scancel", "--signal=USR1", *cluster.list_jobs())
    job.wait_for_exit()
    assert job.get_status()["worker_death_count"] == 0
    assert "allocation of site batch has ended" not in job.read_output()


def test_allocation_avoids_excluded_nodes_until_the_exclusion_is_undone(workspace, cluster):
    def list_nodes() -> list[str]:
        return workspace.run_command("squeue", "-h", "--states=RUNNING", "-o", "%N").stdout.split()

    hold_path = workspace.write_file("slow", "")
    script = f"test ! -e {hold_path} || sleep 1"
    configuration = write_configuration(workspace, "--exclude=node3", nodes=1, idle_timeout="1s")
    job = start_table(workspace, format_numbered_table(500), "sh", "-c", script, configuration=configuration)
    job.wait_for_saved_count(1)
    (first_node,) = list_nodes()
    (second_node,) = {"node1", "node2"} - {first_node}
    workspace.run_metacomm("exclude", "output", first_node)
    wait_until(lambda: list_nodes() == [second_node])
    workspace.run_metacomm("exclude", "output", second_node)
    wait_until(lambda: not list_nodes())
    workspace.run_metacomm("exclude", "output", "--undo", first_node)
    finish_job(job, hold_path)


def test_allocation_that_is_excluded_during_its_first_units_is_replaced(workspace, cluster):
    hold_path = workspace.write_file("hold", "")
    script = f"while test -e {hold_path}; do sleep 0.1; done"
    configuration = write_configuration(workspace, nodes=1, idle_timeout="1s")
    job = start_table(workspace, format_numbered_table(50), "sh", "-c", script, configuration=configuration)
    host = job.wait_for_status(lambda status: len(status["running_units"]) == 2)["running_units"][0]["host"]
    workspace.run_metacomm("exclude", "output", host)
    logs_directory = job.output_directory / "logs"
    wait_until(
        lambda: any("releasing the allocation" in path.read_text() for path in logs_directory.iterdir())
    )
    finish_job(job, hold_path)
