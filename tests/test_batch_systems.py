"""What holds for every batch system. See batch_systems/ for which of them are real."""

import contextlib
import shutil

import psutil
import pytest
from batch_systems import GridEngine, HtCondor, Lsf, Pbs, Slurm
from checkpoint_support import wait_for_checkpoint
from cluster_services import SshServer
from harness import DEFAULT_TIMEOUT, wait_until
from launcher_support import assign_ports, fail_submit_host, wait_for_workers
from table_support import format_numbered_table, list_column, run_table, start_table

PILOT_SYSTEMS = [GridEngine, HtCondor, Pbs, Lsf]
# Resumes from its checkpoint, which has the job of the first attempt.
RESUMING_SCRIPT = "test -e state || { printf first > state; sleep 1000; }; cat state"


@pytest.fixture(params=[Slurm, *PILOT_SYSTEMS], ids=lambda system: system.launcher)
def cluster(workspace, request):
    return request.param(workspace)


def select_systems(*systems):
    return pytest.mark.parametrize("cluster", systems, indirect=True, ids=lambda system: system.launcher)


def write_configuration(workspace, *sites, links=(), **settings):
    return workspace.write_configuration(
        [*assign_ports([{"name": "home", "workers": 0}]), *sites],
        links,
        max_attempts=1,
        checkpoint_interval="100ms",
        ignored_paths=[workspace.directory / "hold"],
        **settings,
    )


def start_held_table(workspace, site, row_count=6, options=(), **settings):
    """Its members print their x once the returned file is removed."""
    hold_path = workspace.write_file("hold", "")
    script = f"while test -e {hold_path}; do sleep 0.1; done; printf {{x}}"
    configuration = write_configuration(workspace, site, **settings)
    table = format_numbered_table(row_count)
    return start_table(
        workspace, table, "sh", "-c", script, configuration=configuration, options=options
    ), hold_path


def finish_held_table(job, hold_path, cluster, row_count=6):
    hold_path.unlink()
    job.wait_for_exit(timeout=3 * DEFAULT_TIMEOUT)
    job.verify_results()
    assert list_column(job, "stdout") == list(map(str, range(row_count)))
    wait_until(lambda: not cluster.list_jobs(), description="the release of every job")


def wait_for_only_job(cluster, *earlier_ids):
    def find_job():
        job_ids = cluster.list_jobs()
        return job_ids[0] if len(job_ids) == 1 and job_ids[0] not in earlier_ids else None

    return wait_until(find_job, description="a single new job")


def wait_for_new_workers(job, earlier_incarnation=0):
    """Returns the highest incarnation of two workers that run members."""

    def find_incarnations():
        incarnations = [entry["incarnation"] for entry in job.find_processes("worker")]
        return incarnations if len(incarnations) == 2 and min(incarnations) > earlier_incarnation else None

    incarnations = wait_until(find_incarnations, description="two new workers")
    job.wait_for_status(lambda status: status["running_count"] >= 2)
    return max(incarnations)


def find_tasks(workspace):
    tasks = []
    for process in workspace.find_live_processes():
        with contextlib.suppress(psutil.NoSuchProcess):
            if process.cmdline()[1:2] in (["pilot"], ["allocation-task"]):
                tasks.append(process)
    return tasks


def get_queue_reason(status):
    return status["sites"][1]["queue_reason"] if len(status["sites"]) > 1 else {"text": ""}


def test_lost_reply_failed_query_and_hold_leave_one_job(workspace, cluster):
    reply_path = cluster.inject_fault("loses_reply")
    job, hold_path = start_held_table(workspace, cluster.describe_site(*cluster.hold_options))
    status = job.wait_for_status(lambda status: cluster.hold_reason in get_queue_reason(status)["text"])
    assert get_queue_reason(status)["is_blocking"]
    assert cluster.hold_reason in workspace.run_metacomm("status", "output").stdout
    assert not reply_path.exists()
    job_id = wait_for_only_job(cluster)
    submission_count = len(cluster.list_submissions())
    query_path = cluster.inject_fault("fails_query")
    wait_until(lambda: not query_path.exists())
    cluster.release_job(job_id)
    wait_for_new_workers(job)
    assert (cluster.list_jobs(), len(cluster.list_submissions())) == ([job_id], submission_count)
    finish_held_table(job, hold_path, cluster)


def test_requeued_job_and_outage_of_the_controller_fail_no_member(workspace, cluster):
    job, hold_path = start_held_table(workspace, cluster.describe_site())
    incarnation = wait_for_new_workers(job)
    first_id = wait_for_only_job(cluster)
    cluster.requeue_job(first_id)
    incarnation = wait_for_new_workers(job, incarnation)
    second_id = wait_for_only_job(cluster, first_id)

    cluster.stop_controller()
    for task in find_tasks(workspace):
        with contextlib.suppress(psutil.NoSuchProcess):
            task.kill()
    wait_until(lambda: not job.find_processes("worker"))
    if cluster.launcher != "slurm":  # Its srun waits for the controller without a message.
        job.wait_for_status(lambda status: get_queue_reason(status)["text"])
    cluster.start_controller()
    wait_for_new_workers(job, incarnation)
    wait_for_only_job(cluster, first_id, second_id)
    finish_held_table(job, hold_path, cluster)


@select_systems(Pbs)
def test_pending_job_is_released_after_an_outage_that_outlasts_the_run(workspace, cluster):
    job, _ = start_held_table(workspace, cluster.describe_site(*cluster.hold_options))
    wait_for_only_job(cluster)
    cluster.stop_controller()
    job.process.terminate()
    job.wait_for_exit(3)
    cluster.start_controller()
    wait_until(lambda: not cluster.list_jobs())


def test_refused_request_ends_the_run_with_the_message_of_the_system(workspace, cluster):
    configuration = write_configuration(workspace, cluster.describe_site(*cluster.refused_options))
    job = run_table(workspace, "x\n1\n", "true", configuration=configuration, expected_status=2)
    assert cluster.refusal in job.read_output().splitlines()[-1]
    assert len(cluster.list_submissions()) <= 8
    assert not cluster.list_jobs()


@pytest.mark.parametrize(
    ("system", "reason"),
    [(HtCondor, "No machines matched"), (Pbs, "Can Never Run"), (Lsf, "Not enough hosts")],
)
def test_accepted_request_that_no_node_satisfies_is_reported(workspace, system, reason):
    cluster = system(workspace)
    job, _ = start_held_table(workspace, cluster.describe_site(workers=64))
    job.wait_for_status(lambda status: any(reason in warning for warning in status["warnings"]))
    job.process.terminate()
    job.wait_for_exit(3)
    assert len(cluster.list_submissions()) == 1
    wait_until(lambda: not cluster.list_jobs())


@select_systems(Lsf)
def test_job_of_a_killed_agent_is_replaced(workspace, cluster):
    job, hold_path = start_held_table(workspace, cluster.describe_site())
    incarnation = wait_for_new_workers(job)
    first_id = wait_for_only_job(cluster)
    psutil.Process(job.wait_for_agent(cluster.launcher)["pid"]).kill()
    wait_for_new_workers(job, incarnation)
    wait_for_only_job(cluster, first_id)
    finish_held_table(job, hold_path, cluster)


def test_job_without_work_or_contact_ends_but_not_during_a_cut(workspace, cluster):
    links = [{"sites": ["home", cluster.launcher], "emulate": {"delay": "1ms"}}]
    site = cluster.describe_site(idle_timeout="1s")
    script = f"test ! -e {workspace.write_file('hold', '')} || sleep 0.2"
    configuration = write_configuration(workspace, site, links=links, reissue_timeout="2s")
    job = start_table(workspace, format_numbered_table(5000), "sh", "-c", script, configuration=configuration)
    job.wait_for_saved_count(1)
    first_id = wait_for_only_job(cluster)

    # The cut lasts longer than idle_timeout and the 5 s after which a job without contact ends.
    workspace.run_metacomm("testbed", "cut", "output", cluster.launcher)
    job.wait_for_status(lambda status: status["sites"][1]["last_contact_seconds"] > 8)
    assert cluster.list_jobs() == [first_id]
    workspace.run_metacomm("testbed", "heal", "output", cluster.launcher)

    workspace.run_metacomm("pause", "output")
    wait_until(lambda: not cluster.list_jobs())
    workspace.run_metacomm("resume", "output")
    wait_for_only_job(cluster, first_id)
    job.wait_for_saved_count(job.get_status()["saved_count"] + 1)

    fail_submit_host(job)
    assert cluster.list_jobs()
    wait_until(lambda: not cluster.list_jobs())


def test_secret_is_in_no_argument_variable_or_attribute(workspace, cluster):
    job, hold_path = start_held_table(workspace, cluster.describe_site())
    wait_for_new_workers(job)
    secret = (job.output_directory / "job/secret").read_bytes().strip()
    texts = [cluster.describe_job(wait_for_only_job(cluster)), *cluster.list_submissions()]
    [task] = find_tasks(workspace)
    for process in [task, *task.children()]:
        texts += [*process.cmdline(), *process.environ().values()]
    assert not [text for text in texts if secret in text.encode(errors="replace") or secret.hex() in text]
    paths = [path for path in workspace.directory.rglob("*") if path.is_file()]
    for path in paths:
        with contextlib.suppress(FileNotFoundError):
            assert secret not in path.read_bytes() or path.stat().st_mode & 0o077 == 0, path
    finish_held_table(job, hold_path, cluster)


def test_checkpoint_on_a_warning_continues_in_a_job_with_other_variables(workspace, cluster):
    trace_path = workspace.write_file("trace", "")
    script = "test -e state && exec cat state; trap '' TERM; trap 'printf \"$RAIN\" > state; exit' USR1; "
    script += f"echo started >> {trace_path}; while :; do sleep 0.1; done"
    site = cluster.describe_site(workers=1)
    site["command_prefix"] = ["sh", "-c", 'JOB_TOKEN=$$ exec "$@"', "sh"]
    job = start_table(
        workspace,
        "x\n1\n",
        *["bash", "-c", script],
        configuration=write_configuration(workspace, site),
        options=["--checkpoint", "state", "--checkpoint-signal", "USR1"],
        environment={"RAIN": "heavy"},
    )
    wait_until(trace_path.read_text)
    cluster.cancel_job(wait_for_only_job(cluster))
    job.wait_for_exit()
    assert list_column(job, "stdout") == ["heavy"]
    assert trace_path.read_text() == "started\n"


def test_variable_of_each_job_starts_no_site_check(workspace, cluster):
    trace_path, hold_path = workspace.write_file("trace", ""), workspace.write_file("hold", "")
    site = cluster.describe_site(idle_timeout="1s")
    site["command_prefix"] = ["sh", "-c", 'test "$2" = agent || export JOB_TOKEN=$$; exec "$@"', "sh"]
    # A program that names the variable would be refused for another value.
    script = (
        f"test ! -e {hold_path} || sleep 1; echo {{x}} $(env | grep ^JOB_TOK) >> {trace_path}; printf {{x}}"
    )
    configuration = write_configuration(workspace, site)
    job = start_table(workspace, format_numbered_table(300), "sh", "-c", script, configuration=configuration)
    job.wait_for_saved_count(1)
    workspace.run_metacomm("pause", "output")
    wait_until(lambda: not cluster.list_jobs())
    saved_values = set(list_column(job, "stdout")) - {""}
    earlier_lines = trace_path.read_text().splitlines()
    workspace.run_metacomm("resume", "output")
    finish_held_table(job, hold_path, cluster, 300)
    lines = trace_path.read_text().splitlines()
    assert saved_values
    assert not saved_values & {line.split()[0] for line in lines[len(earlier_lines) :]}
    assert len({line.split()[1] for line in lines}) == 1


@select_systems(GridEngine, HtCondor, Pbs)
def test_jobs_are_renewed_at_their_time_limit(workspace, cluster):
    """While the file `hold` exists, a job has the time for at most 16 members."""
    hold_path = workspace.write_file("hold", "")
    script = f"test ! -e {hold_path} || sleep 1; printf {{x}}"
    configuration = write_configuration(workspace, cluster.describe_site(time_limit="8s"))
    job = start_table(workspace, format_numbered_table(100), "sh", "-c", script, configuration=configuration)
    wait_until(lambda: len(cluster.list_submissions()) >= 3)
    job.wait_for_saved_count(job.get_status()["saved_count"] + 1)
    finish_held_table(job, hold_path, cluster, 100)


@select_systems(Pbs, Lsf)
def test_job_of_several_nodes_runs_an_mpi_program(workspace, cluster, compile_program):
    site = cluster.describe_site(workers=3, nodes=2)
    configuration = write_configuration(workspace, site)
    job = workspace.run_job(compile_program("programs/launcher_mpi.c"), configuration=configuration)
    assert job.read_output().count(f"rank 3 of 4 at {cluster.launcher} has 6") == 1
    assert [(entry["nodes"], entry["cores"]) for entry in cluster.list_submitted_jobs()] == [(2, 2)]
    wait_until(lambda: not cluster.list_jobs())


@select_systems(*PILOT_SYSTEMS)
def test_preflight_runs_a_member_through_a_remote_submit_host(workspace, cluster):
    server = SshServer(workspace)
    site = cluster.describe_site(submit_host=server.HOSTS[0])
    del site["address"]
    site = server.describe_site(cluster.launcher, **{key: site[key] for key in site.keys() - {"name"}})
    site["command_prefix"] = ["env", f"PATH={workspace.environment['PATH']}"]
    workspace.write_file("members.csv", "x\n1\n")
    arguments = ["--config", write_configuration(workspace, site), "--table", "members.csv"]
    assert cluster.launcher in workspace.run_metacomm("preflight", *arguments, "--", "true").stdout
    assert cluster.list_submissions()
    wait_until(lambda: not cluster.list_jobs())


@select_systems(Pbs)
def test_job_that_cannot_start_its_pilot_is_reported_with_its_output(workspace, cluster):
    site = cluster.describe_site()
    site["command_prefix"] = ["sh", "-c", 'test "$2" != pilot || exec ls /missing; exec "$@"', "sh"]
    job = start_table(workspace, "x\n1\n", "true", configuration=write_configuration(workspace, site))
    wait_until(lambda: "has ended before its pilot connected" in job.read_output())
    assert "/missing" in job.read_output()


@select_systems(HtCondor)
def test_node_without_shared_files_continues_a_checkpoint_after_an_eviction(workspace, cluster):
    project = workspace.directory / "project"
    workspace.write_file("project/model", f'#!/bin/sh\n{RESUMING_SCRIPT}; cat "$1"\n', 0o755)
    workspace.write_file("project/data/rain", " heavy")
    workspace.write_file("project/members.csv", "x\n1\n")
    cluster.hide_directories(project, workspace.prefix)
    site = cluster.describe_site(workers=1, shared_file_system=False, transfer_files=["model", "data"])
    shutil.copy(write_configuration(workspace, site), project)
    workspace.directory, directory = project, workspace.directory
    options = ["--table", "members.csv", "--checkpoint", "state"]
    job = workspace.start_job("./model", "data/rain", configuration="job.toml", options=options)
    wait_for_checkpoint(workspace)
    cluster.requeue_job(wait_for_only_job(cluster))
    job.wait_for_exit()
    assert list_column(job, "stdout") == ["first heavy"]
    workspace.directory = directory


@select_systems(GridEngine, HtCondor)
def test_automatic_workers_take_the_slots_of_the_node(workspace, cluster):
    job, hold_path = start_held_table(workspace, cluster.describe_site(workers="auto"))
    wait_for_workers(job, min(4, len(psutil.Process().cpu_affinity())))
    finish_held_table(job, hold_path, cluster)


@select_systems(Pbs, Lsf)
def test_allocation_without_a_gpu_is_replaced_for_a_member_that_needs_one(workspace, cluster):
    hold_path = workspace.write_file("hold", "")
    script = (
        f"test {{gpus}} = 1 || while test -e {hold_path}; do sleep 0.1; done; printf [$CUDA_VISIBLE_DEVICES]"
    )
    configuration = write_configuration(workspace, cluster.describe_site(gpus=1, memory="2GiB"))
    options = ["--memory", "{mib}MiB", "--gpus", "{gpus}"]
    table = "mib,gpus\n" + "100,0\n" * 6
    job = start_table(workspace, table, "sh", "-c", script, configuration=configuration, options=options)
    incarnation = wait_for_new_workers(job)
    # A request that precedes the demand has all that the site allows.
    while cluster.list_submitted_jobs()[-1]["gpus"]:
        cluster.cancel_job(wait_for_only_job(cluster))
        incarnation = wait_for_new_workers(job, incarnation)
    assert [cluster.list_submitted_jobs()[-1][name] for name in ("gpus", "memory")] == [0, 200]

    table += "1000,1\n3000,0\n"
    start_table(
        workspace, table, "sh", "-c", script, configuration=configuration, options=[*options, "--append"]
    )
    wait_until(lambda: cluster.list_submitted_jobs()[-1]["gpus"])
    hold_path.unlink()
    job.wait_for_exit(1)
    assert list_column(job, "stdout") == ["[]"] * 6 + ["[0]", ""]
    assert "fits no host" in workspace.run_metacomm("failures", "output", expected_status=None).stdout
    assert all(entry["memory"] <= 2048 for entry in cluster.list_submitted_jobs())


@pytest.mark.parametrize(
    ("system", "size", "attribute"),
    [
        (Slurm, 600, "MinMemoryNode=600M"),
        (HtCondor, 3000, "RequestMemory = 3000"),
        (Pbs, 5000, '"memory": 5000'),
    ],
    ids=["slurm", "htcondor", "pbs"],
)
def test_memory_request_shrinks_to_what_a_node_has(workspace, system, size, attribute):
    """A node has the memory for one of these members, and the cores for two."""
    cluster = system(workspace)
    hold_path = workspace.write_file("hold", "")
    script = f"test ! -e {hold_path} || sleep 1; printf {{x}}"
    configuration = write_configuration(workspace, cluster.describe_site())
    options = ["--memory", f"{size}MiB"]
    table = format_numbered_table(300)
    job = start_table(workspace, table, "sh", "-c", script, configuration=configuration, options=options)

    def has_only_expected_job():
        with contextlib.suppress(AssertionError, FileNotFoundError):  # The job has ended meanwhile.
            return attribute in cluster.describe_job(wait_for_only_job(cluster))
        return False

    wait_until(has_only_expected_job)
    job.wait_for_saved_count(job.get_status()["saved_count"] + 2)
    finish_held_table(job, hold_path, cluster, 300)


@select_systems(HtCondor)
def test_allocation_that_precedes_the_demand_makes_room_for_a_larger_one(workspace, cluster):
    """The first request has the default of 2 GiB. The node's 4 GiB do not hold its successor beside it."""
    hold_path = workspace.write_file("hold", "")
    master_prefix = ["sh", "-c", f'while test -e {hold_path}; do sleep 0.1; done; exec "$@"', "sh"]
    configuration = workspace.write_configuration(
        [
            *assign_ports([{"name": "home", "workers": 0, "command_prefix": master_prefix}]),
            cluster.describe_site(),
        ],
        ignored_paths=[hold_path],
    )
    command = ["sh", "-c", "printf {x}"]
    options = ["--memory", "3000MiB"]
    table = format_numbered_table(2)
    job = start_table(workspace, table, *command, configuration=configuration, options=options)
    wait_until(lambda: "JobStatus = 2" in cluster.describe_job(wait_for_only_job(cluster)))
    hold_path.unlink()
    job.wait_for_exit(timeout=3 * DEFAULT_TIMEOUT)
    assert list_column(job, "stdout") == ["0", "1"]
    assert "can run none of the waiting members" in (job.output_directory / "logs/htcondor.log").read_text()
