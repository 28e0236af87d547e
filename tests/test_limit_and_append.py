"""`metacomm limit`, and rows that are added to a running job."""

import pytest
from harness import wait_until
from revision_support import UNIT_COUNT, Probe
from simulated_hosts import HOSTS, ORIGIN, SimulatedHosts
from table_support import format_numbered_table, list_column, run_table, start_table


def make_command(workspace):
    """Member 3 fails, and members 5 and 6 wait for the removal of the file `hold`."""
    directory = workspace.directory
    return [
        "sh",
        "-c",
        f"echo {{x}} | tee -a {directory}/executions; "
        f"case {{x}} in 3) [ ! -e {directory}/fail ];; "
        f"5|6) while [ -e {directory}/hold ]; do sleep 0.05; done;; esac",
    ]


def list_executions(workspace):
    return sorted(map(int, (workspace.directory / "executions").read_text().split()))


def test_limit_ends_the_job_whatever_has_failed_above_and_undo_restores_the_rest(workspace):
    hold_path, fail_path = workspace.write_file("hold", ""), workspace.write_file("fail", "")
    table, command = format_numbered_table(20), make_command(workspace)
    job = start_table(workspace, table, *command)
    job.wait_for_status(lambda status: status["saved_count"] >= 4)
    wait_until(lambda: "4\n" in list_column(job, "stdout"), description="the result of member 4")
    workspace.run_metacomm("limit", "output", 3)
    job.wait_for_exit()
    for _ in range(2):
        assert list_column(job, "stdout") == ["0\n", "1\n", "2\n"]
        status = job.get_status()
        assert [status[key] for key in ("state", "unit_count", "saved_count", "failed_count")] == [
            "complete",
            3,
            3,
            0,
        ]
        job.verify_results()
        job = run_table(workspace, table, *command)
    hold_path.unlink()
    fail_path.unlink()
    workspace.run_metacomm("limit", "output", "--undo")
    assert (job.get_status()["state"], job.get_status()["unit_count"]) == ("interrupted", 20)
    assert "4\n" in list_column(job, "stdout")
    workspace.run_metacomm("retry", "output")
    job = run_table(workspace, table, *command)
    assert list_column(job, "stdout") == [f"{index}\n" for index in range(20)]
    assert list_executions(workspace).count(4) == 1
    workspace.run_metacomm("limit", "output", 2)
    assert [job.get_status()[key] for key in ("state", "unit_count", "saved_count")] == ["complete", 2, 2]


def test_limit_is_undone_in_a_running_job(workspace):
    probe = Probe(workspace)
    job = probe.start_held(2)
    workspace.run_metacomm("limit", "output", 3)
    job.wait_for_status(lambda status: status["unit_count"] == 3)
    workspace.run_metacomm("limit", "output", "--undo")
    probe.release()
    job.wait_for_exit()
    assert f"handled sum: {UNIT_COUNT}" in job.read_output()
    job.verify_results()


def test_limit_is_refused_for_a_program_with_rounds(workspace):
    probe = Probe(workspace, round_count=3)
    job = probe.start_held(2)
    assert "adds units" in workspace.run_metacomm("limit", "output", 1, expected_status=2).stderr
    probe.release()
    job.wait_for_exit()


@pytest.mark.parametrize("has_replicas", [False, True])
def test_rows_are_appended_without_a_stop(workspace, has_replicas):
    hold_path, command = workspace.write_file("hold", ""), make_command(workspace)
    # With a side effect, member 5 gets no copies, which would occupy the idle workers.
    command[-1] = f"echo > {workspace.directory}/started-{{x}}; {command[-1]}"
    configuration = workspace.write_configuration(
        [{"name": "home", "workers": 3}], log_replicas=2 * has_replicas
    )
    job = start_table(workspace, format_numbered_table(6), *command, configuration=configuration)
    job.wait_for_saved_count(5)
    processes = job.find_processes("worker"), job.find_processes("master")
    incarnation = job.get_status()["incarnation"]
    longer_table = format_numbered_table(10)
    refused_job = run_table(workspace, longer_table, *command, configuration=configuration, expected_status=2)
    assert "add --append" in refused_job.read_output()
    edited_table = longer_table.replace("\n2\n", "\n22\n")
    refused_job = run_table(
        workspace,
        edited_table,
        *command,
        configuration=configuration,
        options=["--append"],
        expected_status=2,
    )
    assert "the row of unit 2 has other values" in refused_job.read_output()
    refused_job = run_table(
        workspace,
        longer_table,
        *command,
        "other",
        configuration=configuration,
        options=["--append"],
        expected_status=2,
    )
    assert "has another command" in refused_job.read_output()
    appending_job = start_table(
        workspace, longer_table, *command, configuration=configuration, options=["--append"]
    )
    job.wait_for_status(lambda status: status["unit_count"] == 10)
    job.wait_for_saved_count(8)
    assert (job.find_processes("worker"), job.find_processes("master")) == processes
    assert job.get_status()["incarnation"] == incarnation
    hold_path.unlink()
    job.wait_for_exit()
    appending_job.wait_for_exit()
    assert list_column(job, "stdout") == [f"{index}\n" for index in range(10)]
    assert [index for index in list_executions(workspace) if index < 5] == [*range(5)]


def test_origin_rejoins_with_the_appended_rows_and_their_files(workspace):
    hold_path = workspace.write_file("hold", "")
    # Ten rows name each file, so it travels as a shared file.
    for index in range(2):
        workspace.write_file(f"rain/{index}.txt", f"rain {index}\n" * 2000)
    rows = [f"{x},{x // 10}\n" for x in range(20)]
    table = workspace.write_file("table.csv", "x,storm\n" + "".join(rows[:10]))
    script = f"while test {{x}} = 0 && test -e {hold_path}; do sleep 0.1; done; uniq rain.txt"
    options = ["--table", table, "--input", "rain/{storm}.txt:rain.txt", "--append"]
    hosts = SimulatedHosts(workspace, "ssh", ["sh", "-c", script], options=options)
    hosts.start()
    hosts.wait_for_takeover_availability(ORIGIN)
    table.write_text("x,storm\n" + "".join(rows))
    hosts.start_command(ORIGIN)
    hosts.wait_for_status(ORIGIN, lambda status: status["saved_count"] == 19)
    hosts.wait_for_takeover_availability(ORIGIN)
    hosts.kill_host(ORIGIN, loses_disk=True)
    master_host = hosts.wait_for_takeover_availability(HOSTS[-1], [ORIGIN])
    job = hosts.start_command(ORIGIN)
    hosts.wait_for_following_origin(master_host)
    hold_path.unlink()
    job.wait_for_exit()
    assert list_column(job, "stdout") == [f"rain {x // 10}\n" for x in range(20)]
