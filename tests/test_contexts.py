"""Every site, resume and added worker must reproduce a saved result."""

import collections
import functools
import math

import pytest
from harness import wait_until
from notify_support import get_notify_command, wait_for_event
from table_support import format_numbered_table, list_column, run_table, start_table

ROW_COUNT = 21
TABLE = "x\n" + "".join(f"{row}.5\n" for row in range(ROW_COUNT))
EXPECTED_FLOWS = [row + 0.5 for row in range(ROW_COUNT)]
MODEL = """echo $METACOMM_UNIT_ID >> "$2/executions"
while [ -e "$2/hold" ]; do sleep 0.05; done
awk -v x=$1 -v scale=${SCALE:-1} 'BEGIN { printf "%.12g", x * scale }'
"""


def start_model(workspace, *options, table=TABLE, **settings):
    workspace.write_file("model.sh", MODEL)
    command = ["sh", "model.sh", "{x}", workspace.directory]
    return start_table(workspace, table, *command, options=options, **settings)


def run_model(workspace, *options, expected_status=0, **settings):
    job = start_model(workspace, *options, **settings)
    job.wait_for_exit(expected_status)
    return job


def write_sites(workspace, away_variable, **settings):
    sites = [{"name": "home", "workers": 1}, {"name": "away", "workers": 1}]
    if away_variable:
        sites[1]["command_prefix"] = ["env", away_variable]
    return workspace.write_configuration(
        sites, live_variables=["SCALE"], ignored_paths=[str(workspace.directory / "executions")], **settings
    )


def write_single_site(workspace, live_variable, worker_count=2):
    return workspace.write_configuration(
        [{"name": "local", "workers": worker_count}], live_variables=[live_variable]
    )


def run_at_both_sites(workspace, configuration, expected_status=0):
    hold_path = workspace.write_file("hold", "")
    job = start_model(workspace, configuration=configuration)
    job.wait_for_status(lambda status: [site["running_count"] for site in status["sites"]] == [1, 1])
    executions_path = workspace.directory / "executions"
    wait_until(lambda: executions_path.exists() and len(executions_path.read_text().split()) >= 2)
    hold_path.unlink()
    job.wait_for_exit(expected_status)
    return job


def list_flows(job):
    return list(map(float, list_column(job, "stdout")))


def test_draining_site_is_still_checked(workspace):
    hold_path = workspace.write_file("hold", "")
    job = start_model(workspace, configuration=write_sites(workspace, "SCALE=2"))
    job.wait_for_status(lambda status: [site["running_count"] for site in status["sites"]] == [1, 1])
    executions_path = workspace.directory / "executions"
    wait_until(lambda: executions_path.exists() and len(executions_path.read_text().split()) >= 2)
    workspace.run_metacomm("drain", job.output_directory, "--site", "away")
    job.wait_for_status(lambda status: status["sites"][1]["queued_count"] == 0)
    hold_path.unlink()
    job.wait_for_exit(2)
    assert list(job.get_status()["failed_sites"]) == ["away"]
    assert "$SCALE" in job.read_output()


@pytest.mark.parametrize(("away_variable", "expected_count"), [(None, 2), ("UNUSED=1", 3)])
def test_only_a_site_that_differs_repeats_a_unit(workspace, away_variable, expected_count):
    job = run_at_both_sites(workspace, write_sites(workspace, away_variable))
    counts = collections.Counter((workspace.directory / "executions").read_text().split())
    first_units = list(counts)[:2]
    assert sum(counts[unit] for unit in first_units) == expected_count
    assert "warning" not in job.read_output()


def test_site_with_other_results_is_refused_until_its_units_are_retried(workspace):
    configuration = write_sites(workspace, "SCALE=1.01", notify=get_notify_command(workspace))
    job = run_at_both_sites(workspace, configuration, expected_status=2)
    assert "it changes stdout by 1% in unit" in job.read_output() and "$SCALE" in job.read_output()
    assert wait_for_event(workspace, "site_differs")["site"] == "away"
    assert len(list_flows(job)) == ROW_COUNT
    assert "does not reproduce" in workspace.run_metacomm("export", "output").stderr
    job.verify_results(expected_status=1)

    configuration = write_sites(workspace, "SCALE=1")
    run_model(workspace, configuration=configuration, expected_status=2)
    workspace.run_metacomm("retry", "output", "--site", "away")
    job = run_model(workspace, configuration=configuration)
    assert list_flows(job) == EXPECTED_FLOWS
    job.verify_results()


def test_raised_tolerance_accepts_the_results_of_a_site(workspace):
    run_at_both_sites(workspace, write_sites(workspace, "SCALE=1.01"), expected_status=2)
    configuration = write_sites(workspace, "SCALE=1.01")
    configuration.write_text("result_tolerance = inf\n" + configuration.read_text())
    job = run_model(workspace, configuration=configuration)
    assert math.isclose(sum(list_flows(job)), sum(EXPECTED_FLOWS), rel_tol=0.01)
    job.verify_results()


@pytest.mark.parametrize("is_declared", [False, True], ids=["by_name", "by_result"])
def test_resume_in_another_environment_is_refused_and_keeps_no_result(workspace, is_declared):
    configuration = write_single_site(workspace, "SCALE" if is_declared else "UNUSED")
    resume = functools.partial(run_model, workspace, configuration=configuration)
    resume(table=TABLE[: TABLE.index("4.5")])
    job = resume("--append", environment={"SCALE": "2"}, expected_status=2)
    assert "--recompute" in job.read_output() and "--accept-changes" in job.read_output()
    assert list_flows(resume()) == EXPECTED_FLOWS

    resume(environment={"SCALE": "2"}, expected_status=2)
    job = resume("--accept-changes", environment={"SCALE": "2"})
    warning = f"{ROW_COUNT} of {ROW_COUNT} results come from an earlier revision"
    assert warning in job.read_output()
    assert warning in workspace.run_metacomm("verify", "output").stdout
    assert warning in workspace.run_metacomm("export", "output").stderr
    job = resume("--recompute", environment={"SCALE": "2"})
    assert list_flows(job) == [2 * flow for flow in EXPECTED_FLOWS]
    assert "warning" not in job.read_output()


def test_added_worker_is_checked_in_fresh_processes(workspace, compile_program):
    program = [compile_program("programs/context_probe.c"), workspace.write_file("hold", "")]
    job = workspace.start_job(*program, options=["--config", write_single_site(workspace, "SCALE", 1)])
    job.wait_for_saved_count(10)
    workspace.start_command(
        "metacomm", "worker", "--job", "output", "--", *program, environment={"SCALE": "1.01"}
    )
    # The first worker waits, so this result is the added one's, and no copy can replace it.
    job.wait_for_saved_count(11)
    program[1].unlink()
    job.wait_for_exit(2)
    assert "it changes result by 1% in unit 0" in job.read_output()


def test_state_of_a_failed_attempt_reaches_no_unit(workspace, compile_program):
    program = compile_program("programs/context_probe.c")
    job = workspace.run_job(program, "hold", "marker", options=["--workers", 1])
    assert [float(row["value"]) for row in job.export_rows()] == EXPECTED_FLOWS
    assert job.get_status()["worker_death_count"] == 0


def test_preflight_fails_a_site_with_other_results(workspace):
    workspace.write_file("model.sh", MODEL)
    arguments = [
        "--table",
        workspace.write_file("members.csv", TABLE),
        "--",
        "sh",
        "model.sh",
        "{x}",
        workspace.directory,
    ]
    configuration = write_sites(workspace, "SCALE=1.01")
    report = workspace.run_metacomm(
        "preflight", "--config", configuration, *arguments, expected_status=1
    ).stdout
    assert "site away: FAILED" in report and "it changes stdout by 1%" in report


@pytest.mark.parametrize("options", [["--require-finite"], ["--check", "! grep -q NaN"]])
def test_added_check_applies_to_saved_results(workspace, options):
    command = ["sh", "-c", "[ {x} = 1 ] && echo 1 || echo NaN"]

    def run_echo(*more_options, expected_status=0):
        all_options = ["--output-column", "flow=-", *more_options]
        return run_table(
            workspace, "x\n1\n2\n", *command, options=all_options, expected_status=expected_status
        )

    run_echo()
    run_echo("--check", "grep -q .")
    assert "unit 1 does not pass" in run_echo(*options, expected_status=2).read_output()
    job = run_echo(*options, "--accept-changes", expected_status=1)
    assert list_column(job, "status") == ["saved", "failed"]


def test_extract_removes_only_the_files_of_an_earlier_extraction(workspace):
    run_table(workspace, "x\n1\n2\n3\n", "echo", "{x}")
    workspace.run_metacomm("extract", "output", "--output", "files")
    workspace.write_file("files/1/plot.png", "")
    workspace.run_metacomm("extract", "output", "--output", "files", "--units", "0")
    directory = workspace.directory / "files"
    assert {str(path.relative_to(directory)) for path in directory.glob("[0-9]*/*")} == {
        "0/stdout",
        "1/plot.png",
    }
    assert not (directory / "2").exists()


def test_large_results_of_a_resume_are_held_until_its_check_ends(workspace):
    row_count, result_size = 4, 80 << 20
    workspace.write_file(
        "member.sh",
        f"""while [ $1 = 0 ] && [ -n "$UNUSED" ] && [ ! -d "$2/released" ]; do sleep 0.05; done
        echo $1 >> "$2/executions"
        head -c {result_size} /dev/zero > grid.bin
        """,
    )
    command = ["sh", "member.sh", "{x}", workspace.directory]
    options = ["--output-file", "grid.bin", "--append"]
    settings = {"options": options, "configuration": write_single_site(workspace, "UNUSED")}
    run_table(workspace, format_numbered_table(1), *command, **settings)
    job = start_table(
        workspace, format_numbered_table(row_count), *command, environment={"UNUSED": "1"}, **settings
    )

    def count_executions():
        return collections.Counter((workspace.directory / "executions").read_text().split())

    # A worker starts its next unit only after it has sent its result.
    wait_until(lambda: len(count_executions()) >= 3)
    assert job.get_status()["saved_count"] == 1
    held_row = list(count_executions())[1]
    (workspace.directory / "released").mkdir()
    job.wait_for_exit()
    counts = count_executions()
    assert counts[held_row] == 1
    # Once the check has ended, its worker may run a copy of a row that is late.
    assert sum(counts[str(row)] for row in range(1, row_count)) <= row_count
    job.verify_results()
