"""Re-issue for MPI programs that know nothing of failures (docs/mpi-reissue.md)."""

import collections
import os
import re
import signal

import psutil
import pytest
from cluster_services import SlurmCluster
from harness import DEFAULT_TIMEOUT, SOURCE_DIRECTORY, wait_until
from launcher_support import assign_ports
from simulated_hosts import HOSTS, SimulatedHosts

TABLE = {"task_tags": [1], "result_tags": [2, 3]}
ANY_TAGS = {"task_tags": "any", "result_tags": "any"}
STATELESS = {"stateless_workers": True}
PERSISTENT = {"persistent_tags": [4], "persistent_broadcasts": True}
SUCCESS_LINE = "passed with 7 ranks"
# There are 24 tasks in a generation.
CRASHES = ["task:1:1", "task:13:2", "after:20:1", "prologue:2:1", "barrier:4:1", "finalize:5:1"]
# Some worker gets four tasks.
CRASH_AFTER_OMITTED_TASKS = "ordinal:4:1"
LATE_CRASHES = ["task:60:1", "task:100:2", "after:119:1", "task:143:1", "barrier:4:1"]


@pytest.fixture
def start_job(workspace, compile_program):
    def start(*arguments, table=None, **settings):
        if "stamped" in arguments:
            settings.setdefault("result_tolerance", 1e9)  # An answer has the process id.
        configuration = workspace.write_three_site_configuration(
            mpi_reissue=TABLE | (table or {}), **settings
        )
        program = compile_program("programs/mpi/master_worker.c")
        return workspace.start_job(program, *arguments, configuration=configuration)

    return start


def read_executions(workspace):
    """Returns (task, site) pairs."""
    path = workspace.directory / "executions"
    lines = path.read_text().splitlines() if path.exists() else []
    return [(int(line.split()[0]), line.split()[1]) for line in lines]


def list_repetition_sites(workspace):
    """Returns, for each gated task that has run again, the sites of its repetitions."""
    executions = collections.defaultdict(list)
    for path in sorted(workspace.directory.glob("gated-*"), key=lambda path: path.stat().st_mtime_ns):
        _, site, task, _ = path.name.split("-")
        executions[task].append(site)
    return {task: sites[1:] for task, sites in executions.items() if sites[1:]}


@pytest.mark.parametrize(
    ("form", "table", "crashes"),
    [
        ("", {}, CRASHES),
        ("", ANY_TAGS | {"stop_tags": [4]}, CRASHES),
        ("speaks_first", ANY_TAGS, CRASHES),
        ("speaks_first", {}, CRASHES),
        ("nonblocking split", {}, CRASHES),
        ("polling synchronous", {}, CRASHES),
        ("counted", {}, CRASHES),
        ("early_barrier probes_first", {}, CRASHES),
        ("reduces", {"stateless_collectives": True}, CRASHES),
        ("long_tasks", {}, CRASHES),
        ("long_tasks long_answers", {"task_messages": 2}, [*CRASHES, "between:17:1"]),
        ("long_tasks long_answers", {}, CRASHES),
        ("counted speaks_first synchronous", {}, CRASHES),
        ("generations counted speaks_first long_tasks", {}, LATE_CRASHES),
        ("long_answers stamped", {"result_messages": 3}, [*CRASHES, "between:17:1"]),
        ("generations", {}, LATE_CRASHES),
        ("generations counted", {}, LATE_CRASHES),
        ("generations counted speaks_first", {}, LATE_CRASHES),
        ("generations speaks_first polling", PERSISTENT, LATE_CRASHES),
        ("generations nonblocking split", PERSISTENT, LATE_CRASHES),
        ("generations counted", PERSISTENT, LATE_CRASHES),
    ],
)
@pytest.mark.parametrize("is_declared", [False, True], ids=["complete", "declared"])
def test_master_sees_each_answer_once(workspace, start_job, form, table, crashes, is_declared):
    if is_declared:
        # A loop that counts its tasks has state, and needs no tags then.
        table = table | (ANY_TAGS if "counted" in form else STATELESS)
    job = start_job(*form.split(), *crashes, table=table, max_attempts=6)
    job.wait_for_exit(0)
    assert SUCCESS_LINE in job.read_output()
    for crash in crashes:
        point, number, count = crash.split(":")
        assert (workspace.directory / f"{point}-{number}-{int(count) - 1}").exists()


def test_only_the_last_two_tasks_run_again_after_a_crash_during_replay(workspace, start_job):
    replay_crashes = [f"replay:{rank}:1" for rank in range(1, 7)]
    job = start_job("task:19:1", *replay_crashes, table=STATELESS | {"result_messages": 1})
    job.wait_for_exit(0)
    counts = collections.Counter(task for task, _ in read_executions(workspace))
    # The worker also reproduces its last answer, if it has given one.
    assert counts.pop(19) == 2
    assert sorted(counts) == [task for task in range(24) if task != 19] and sum(counts.values()) <= 24
    assert len(list(workspace.directory.glob("replay-*"))) == 1


@pytest.mark.parametrize(
    ("table", "tolerance", "subject"),
    [
        (STATELESS, 0, "its last answer"),
        ({}, 0, "its message with tag 2"),
        ({}, float("inf"), "its message with tag 2"),
    ],
)
def test_restarted_worker_must_reproduce_its_last_answer(start_job, table, tolerance, subject):
    table = table | {"result_messages": 3}
    job = start_job("long_answers", "stamped", "ordinal:3:1", table=table, result_tolerance=tolerance)
    job.wait_for_exit(1)
    assert f"does not reproduce {subject}" in job.read_output()


@pytest.mark.parametrize(
    ("table", "has_note"), [({}, True), (STATELESS, False), ({"stateless_workers": False}, False)]
)
def test_job_without_the_declaration_says_what_a_death_costs(start_job, table, has_note):
    job = start_job(table=table)
    job.wait_for_exit(0)
    assert ("a restarted worker will repeat all its tasks" in job.read_output()) == has_note


def test_threads_of_a_restarted_worker_keep_their_state(workspace, compile_program):
    configuration = workspace.write_configuration([{"name": "home", "workers": 1}], mpi_reissue=ANY_TAGS)
    job = workspace.run_job(compile_program("programs/mpi/threaded_worker.c"), configuration=configuration)
    assert job.read_output().count("rank 1 has died") == 2


@pytest.mark.parametrize("table", [{}, STATELESS])
@pytest.mark.parametrize("form", ["plain", "probes_first"])
def test_task_that_crashes_every_attempt_is_named(workspace, start_job, form, table):
    job = start_job(form, "task:17:100", max_attempts=3, table=table)
    job.wait_for_exit(1)
    assert "has died 3 times (max_attempts) before it answered the task" in job.read_output()
    assert "(tag 1, 4 bytes: 17)" in job.read_output()
    assert len(list(workspace.directory.glob("task-17-*"))) == 3
    assert [task for task, _ in read_executions(workspace)].count(17) == (3 if table else 1)


@pytest.mark.parametrize(
    ("arguments", "table", "call", "reason"),
    [
        (f"sends_total {CRASH_AFTER_OMITTED_TASKS}", {}, "MPI_Send", "tag 5 that is not a declared answer"),
        (
            f"sends_total {CRASH_AFTER_OMITTED_TASKS}",
            {"result_tags": "any"},
            "MPI_Send",
            "not a declared answer",
        ),
        (
            f"long_answers {CRASH_AFTER_OMITTED_TASKS}",
            {"result_messages": 1},
            "MPI_Send",
            "set result_messages",
        ),
        (
            f"reduces {CRASH_AFTER_OMITTED_TASKS}",
            {},
            "MPI_Allreduce",
            "contributes to a collective operation",
        ),
        ("long_answers stamped synchronous between:13:1", {}, "MPI_Ssend", "its answer differs"),
    ],
)
def test_misuse_ends_the_job_and_names_the_call(start_job, arguments, table, call, reason):
    settings = {"result_tolerance": float("inf")} if "stamped" in arguments else {}
    job = start_job(*arguments.split(), table=STATELESS | table, **settings)
    job.wait_for_exit(1)
    assert re.search(f"fatal error in {call} on rank", job.read_output())
    assert reason in job.read_output()
    assert SUCCESS_LINE not in job.read_output()


@pytest.mark.parametrize("form", ["counted", "counted sends_total"])
def test_counted_loop_that_is_declared_stateless_ends_the_job(start_job, form):
    job = start_job(*form.split(), "ordinal:4:1", table=STATELESS)
    job.wait_for_exit(1)
    assert "its loop depends on the tasks that its replay omits" in job.read_output()


@pytest.mark.parametrize(
    ("form", "table", "task_count"),
    [
        ("", {}, 24),
        ("counted", {}, 24),
        ("", {"result_tags": "any"}, 24),
        ("", ANY_TAGS, 24),
        ("same_tags", {}, 24),
        ("same_tags speaks_first long", {}, 120),
        ("synchronous", ANY_TAGS, 24),
        ("same_tags synchronous", {}, 24),
        ("long_answers", {"result_messages": 1}, 24),
    ],
)
def test_final_report_covers_the_tasks_of_a_killed_process(start_job, form, table, task_count):
    job = start_job("sends_total", "positive_terms", *form.split(), CRASH_AFTER_OMITTED_TASKS, table=table)
    job.wait_for_exit(0)
    assert f"total {sum(range(task_count + 1))}\n" in job.read_output()


def test_reduction_covers_the_tasks_of_a_killed_process(start_job):
    job = start_job("reduces", "sends_total", CRASH_AFTER_OMITTED_TASKS)
    job.wait_for_exit(0)
    assert f"total {7 * sum(range(24))}\n" in job.read_output()


def run_accumulating_worker(workspace, compile_program, *arguments):
    configuration = workspace.write_configuration(
        [{"name": "home", "workers": 1}], mpi_reissue=TABLE, max_attempts=2
    )
    program = compile_program("programs/mpi/accumulating_worker.c")
    command = ["metacomm", "run", "--config", configuration, "--output", "output", "--", program]
    return workspace.run_command(*command, *arguments)


@pytest.mark.parametrize("arguments", [[20000, 1], [20, 200000], [100, 200000], [20, 1, 2]])
def test_complete_replay_reads_tasks_from_disk(workspace, compile_program, arguments):
    completed = run_accumulating_worker(workspace, compile_program, *arguments)
    assert completed.stdout == f"{sum(range(arguments[0] + 1))}\n"


def test_death_ends_the_job_once_its_log_is_lost(workspace, compile_program):
    configuration = workspace.write_configuration([{"name": "home", "workers": 1}], mpi_reissue=TABLE)
    program = compile_program("programs/mpi/accumulating_worker.c")
    # Rank 0 can write no file beyond 32 MiB, and the tasks have 160 MB.
    script = '[ "$METACOMM_RANK" != 0 ] || { trap "" XFSZ; ulimit -f 32768; }; exec "$0" 200 200000'
    job = workspace.run_job("bash", "-c", script, program, configuration=configuration, expected_status=1)
    assert "the next death ends the job" in job.read_output()
    assert "rank 1 cannot be restarted, because its log is lost" in job.read_output()


def test_worker_that_dies_in_its_prologue_may_contribute_later(start_job):
    start_job("reduces", "sends_total", "prologue:3:2", table=STATELESS).wait_for_exit(0)


@pytest.mark.parametrize(
    ("form", "table"), [("constant", {}), ("constant", STATELESS), ("plain", {"stop_tags": [9]})]
)
def test_last_answer_passes_if_it_is_constant_or_declared(start_job, form, table):
    start_job("sends_total", "same_tags", form, CRASH_AFTER_OMITTED_TASKS, table=table).wait_for_exit(0)


@pytest.mark.exclusive
@pytest.mark.parametrize("table", [PERSISTENT | STATELESS, {}])
def test_memory_does_not_grow_with_tasks_or_generations(start_job, table):
    start_job("many", "generations", table=table).wait_for_exit(0, 3 * DEFAULT_TIMEOUT)


@pytest.mark.parametrize("arguments", [[], ["barrier"]])
def test_results_wait_for_a_slow_master(workspace, compile_program, arguments):
    configuration = workspace.write_configuration([{"name": "home", "workers": 2}], mpi_reissue=TABLE)
    program = compile_program("programs/mpi/large_results.c")
    workspace.start_job(program, *arguments, configuration=configuration).wait_for_exit(0)


def test_silent_worker_is_replaced(start_job):
    start_job("hang_task:13:1", reissue_timeout="3s").wait_for_exit(0)


def test_death_of_rank_0_ends_the_job(workspace, start_job):
    job = start_job("gated")
    wait_until(lambda: len(read_executions(workspace)) == 12)
    job.kill_process("master")
    job.wait_for_exit(1)


@pytest.mark.parametrize(
    ("has_lost_gateways", "reissue_timeout", "site_autonomy"),
    [(False, "3s", "1h"), (True, "3s", "2s"), (True, "1s", "1h")],
)
def test_ranks_of_a_lost_site_move_to_the_masters_site(
    workspace, start_job, has_lost_gateways, reissue_timeout, site_autonomy
):
    job = start_job("gated", "split_by_host", reissue_timeout=reissue_timeout, site_autonomy=site_autonomy)
    wait_until(lambda: len(read_executions(workspace)) == 12)
    agent = job.wait_for_agent("arm")
    psutil.Process(agent["pid"]).suspend()
    for role in ["worker", "gateway"] if has_lost_gateways else ["worker"]:
        for index in range(2):
            job.signal_process(role, signal.SIGSTOP, index, site="arm")
    wait_until(lambda: len(list_repetition_sites(workspace)) >= 2)
    assert set().union(*list_repetition_sites(workspace).values()) == {"x86"}
    workspace.write_file("gate", "")
    job.wait_for_exit(0)


def test_ranks_move_to_a_third_site_once_the_masters_site_is_full(workspace, compile_program):
    sites = [{"name": "home", "workers": 0}, {"name": "lost", "workers": 3}, {"name": "spare", "workers": 3}]
    configuration = workspace.write_configuration(sites, reissue_timeout="3s", mpi_reissue=TABLE)
    program = compile_program("programs/mpi/master_worker.c")
    # With one processor, the master's host takes over one rank.
    processors = os.sched_getaffinity(0)
    os.sched_setaffinity(0, [max(processors)])
    try:
        job = workspace.start_job(program, "gated", "generations", configuration=configuration)
    finally:
        os.sched_setaffinity(0, processors)
    wait_until(lambda: len(read_executions(workspace)) == 12)
    agent = job.wait_for_agent("lost")
    psutil.Process(agent["pid"]).suspend()
    for index in range(3):
        job.signal_process("worker", signal.SIGSTOP, index, site="lost")
    wait_until(lambda: len(list_repetition_sites(workspace)) == 3)
    assert set().union(*list_repetition_sites(workspace).values()) == {"home", "spare"}
    workspace.write_file("gate", "")
    job.wait_for_exit(0)


@pytest.mark.parametrize("fault", ["worker", "node", "allocation"])
def test_ranks_of_a_slurm_site_are_restarted(workspace, compile_program, fault):
    cluster = SlurmCluster(workspace)
    slurm = {"nodes": 2, "options": ["--time=10"]}
    site = {"name": "batch", "launcher": "slurm", "workers": 3, "address": "127.0.0.1", "slurm": slurm}
    configuration = workspace.write_configuration(
        assign_ports([{"name": "home", "workers": 0}, site]), reissue_timeout="5s", mpi_reissue=TABLE
    )
    program = compile_program("programs/mpi/master_worker.c")
    job = workspace.start_job(program, "gated", "generations", configuration=configuration)
    wait_until(lambda: len(read_executions(workspace)) == 6)
    if fault == "worker":
        job.kill_process("worker", rank=3)
    elif fault == "node":
        node = job.wait_for_process("worker", rank=3)["host"]
        workspace.run_command("scontrol", "update", f"NodeName={node}", "State=DOWN", "Reason=test")
    else:
        workspace.run_command("scancel", *cluster.list_jobs())
    wait_until(lambda: list_repetition_sites(workspace))
    workspace.write_file("gate", "")
    job.wait_for_exit(0)
    assert "passed with 4 ranks" in job.read_output()
    wait_until(lambda: not cluster.list_jobs())


@pytest.mark.parametrize("lost_host", [HOSTS[0], HOSTS[-1]], ids=["gateway_host", "replica_host"])
def test_rank_of_a_lost_host_moves_to_another_host(workspace, compile_program, lost_host):
    program = [compile_program("programs/mpi/master_worker.c"), "gated"]
    job = (hosts := SimulatedHosts(workspace, "ssh", program, mpi_reissue=TABLE)).start()
    wait_until(lambda: len(read_executions(workspace)) == 2 * len(HOSTS))
    hosts.kill_host(lost_host, loses_disk=True)
    wait_until(lambda: list_repetition_sites(workspace))
    workspace.write_file("gate", "")
    job.wait_for_exit(0)


def test_killed_agent_does_not_end_the_job(workspace, start_job):
    job = start_job("gated")
    wait_until(lambda: len(read_executions(workspace)) == 12)
    psutil.Process(job.wait_for_agent("arm")["pid"]).kill()
    wait_until(lambda: len(list_repetition_sites(workspace)) >= 2)
    workspace.write_file("gate", "")
    job.wait_for_exit(0)


@pytest.mark.parametrize(
    ("form", "expected_text"),
    [
        ("", "task_tags = [1]\nresult_tags = [2]\ntask_messages = 1\nresult_messages = 1\n"),
        ("", "The trial cannot prove that.\nstateless_workers = true\n"),
        ("counted", "does not fit\n  reason: the run with a restarted worker failed"),
        ("stateful", "(a restarted worker repeats all its tasks): passed"),
        ("stateful", "\nstateless_workers = false\n"),
        ("speaks_first long_tasks", "result_tags = [2, 3]\ntask_messages = 2\nresult_messages = 2\n"),
        ("stateful", "does not reproduce its last answer"),
        ("reduces", "contributes to a reduction"),
        ("reduces", "cannot prove that.\n#stateless_workers = true\n"),
        ("sends_total", "a message with tag 5 that is no answer"),
        ("sends_total same_tags", "as a sum or a count does.\n#stateless_workers = true"),
        ("sends_total same_tags constant", "This table fits"),
    ],
)
def test_preflight_proposes_a_table_or_says_why_not(workspace, compile_program, form, expected_text):
    program = compile_program("programs/mpi/master_worker.c")
    output = workspace.run_metacomm(
        "preflight",
        "--workers",
        2,
        "--",
        program,
        "long" if "same_tags" in form else "generations",
        *form.split(),
    ).stdout
    assert expected_text in output


def start_job_with_rebuild(workspace, rebuild_command):
    # Each process appends the version that it has loaded.
    for version, name in [(1, "libversion.so"), (2, "rebuilt.so")]:
        body = f'FILE* file = fopen("versions", "a"); fputs("{version}", file); fclose(file);'
        workspace.write_file(
            "version.c",
            f"#include <stdio.h>\n__attribute__((constructor)) void log_version(void) {{ {body} }}\n",
        )
        workspace.run_command("cc", "-shared", "-fPIC", "version.c", "-o", name)
    link_options = ["-Wl,--no-as-needed", "-L.", "-lversion", f"-Wl,-rpath,{workspace.directory}"]
    source = SOURCE_DIRECTORY / "tests/programs/mpi/master_worker.c"
    workspace.run_command("mpicc.metacomm", source, "-o", "model", *link_options)
    workspace.run_command("mpicc.metacomm", source, "-O1", "-o", "rebuilt_model", *link_options)
    # A rank rebuilds after it has ended, and thus before its restart.
    script = f'#!/bin/sh\n./model "$@"\nstatus=$?\n{rebuild_command} 2>/dev/null\nexit $status\n'
    workspace.write_file("wrapper", script, 0o755)
    configuration = workspace.write_three_site_configuration(mpi_reissue=TABLE | STATELESS)
    return workspace.start_job("./wrapper", "task:13:1", configuration=configuration)


def test_restarted_worker_keeps_its_library_after_a_rebuild(workspace):
    start_job_with_rebuild(workspace, "mv rebuilt.so libversion.so").wait_for_exit(0)
    assert (workspace.directory / "versions").read_text() == "1" * 8


@pytest.mark.parametrize(
    ("files", "component"),
    [("rebuilt.so libversion.so", "library libversion.so"), ("rebuilt_model model", "executable")],
)
def test_rebuilt_worker_on_a_host_without_the_pinned_code_ends_the_job(workspace, files, component):
    job = start_job_with_rebuild(workspace, f'rm -rf "${{METACOMM_CODE_DIRECTORY:?}}"; mv {files}')
    job.wait_for_exit(1)
    assert f"differs from the code with which the job started in: {component}" in job.read_output()
