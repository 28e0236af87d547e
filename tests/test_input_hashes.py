"""A resume compares the input of every unit that has an outcome."""

import signal
import time

import pytest
from checkpoint_support import wait_for_checkpoint
from harness import wait_until
from table_support import format_numbered_table, list_column, run_table, start_table


@pytest.fixture
def program(compile_program):
    return compile_program("programs/scaled_additions.c")


# From unit 2048 on, the ledger merges the hashes of added units.
@pytest.mark.parametrize("unit_count", [400, 60_000])
def test_retry_keeps_the_hashes_of_earlier_added_units(workspace, program, unit_count):
    options = ["--workers", 2]
    workspace.run_job(program, unit_count, options=options)
    changed_unit = unit_count - 101
    workspace.run_metacomm("retry", "output", "--units", changed_unit + 1, "--yes")
    environment = {"CHANGED_UNIT": str(changed_unit)}
    job = workspace.run_job(program, unit_count, options=options, environment=environment, expected_status=2)
    assert "inputs (among units" in job.read_output()
    job = workspace.run_job(
        program, unit_count, options=[*options, "--accept-changes"], environment=environment
    )
    expected = [unit_id + 1_000_000 * (unit_id == changed_unit) for unit_id in range(unit_count)]
    assert [int(row["value"]) for row in job.export_rows()] == expected
    job.verify_results()


def test_refusal_of_an_edit_keeps_the_hashes_of_saved_members(workspace):
    member_count = 40
    for index in range(member_count):
        workspace.write_file(f"rain/{index}", "old")
    scale, gate = workspace.write_file("scale", "1"), workspace.directory / "gate"
    script = (
        f"[ {{x}} -lt 10 ] || until [ -e {gate} ]; do sleep 0.02; done; cat {scale} > /dev/null; cat rain"
    )
    arguments = (workspace, format_numbered_table(member_count), "sh", "-c", script)
    options = ["--input", "rain/{x}:rain"]
    job = start_table(*arguments, options=options)
    job.wait_for_saved_count(8)
    scale.write_text("2")
    gate.touch()
    job.wait_for_exit(2)
    for index in range(member_count):
        workspace.write_file(f"rain/{index}", "newer")
    job = run_table(*arguments, options=[*options, "--accept-changes"])
    assert list_column(job, "stdout") == ["newer"] * member_count


def test_masters_of_unlike_abis_compare_values(workspace, program):
    def run_at(site, **settings):
        configuration = workspace.write_three_site_configuration(worker_count=1, master_site=site)
        return workspace.run_job(program, 50, configuration=configuration, **settings)

    run_at("legacy")
    workspace.run_metacomm("retry", "output", "--units", 30, "--yes")
    run_at("x86")
    assert [int(row["value"]) for row in run_at("legacy").export_rows()] == list(range(50))
    job = run_at("arm", environment={"CHANGED_UNIT": "40"}, expected_status=2)
    assert "inputs (among units 40)" in job.read_output()


@pytest.fixture
def resume_job(workspace, compile_program):
    """Resumes, with the given variables, a job that was cancelled after at least 100 of its 6,000 units."""
    program = compile_program("programs/slow_inputs.c")
    configuration = workspace.write_configuration(
        [{"name": "home", "workers": 2}],
        live_variables=["SLOW_UNIT_COUNT", "INPUT_MILLISECONDS", "CHANGED_UNIT", "FAILING_UNIT"],
    )

    def start_job(**environment):
        return workspace.start_job(program, 6000, configuration=configuration, environment=environment)

    job = start_job(SLOW_UNIT_COUNT="6000", INPUT_MILLISECONDS="20")
    job.wait_for_saved_count(100)
    workspace.run_metacomm("cancel", "output")
    job.process.wait()
    return start_job


def test_results_of_an_unfinished_audit_are_not_saved(workspace, resume_job):
    # The audit would take 100 s.
    job = resume_job(SLOW_UNIT_COUNT="100", INPUT_MILLISECONDS="1000", CHANGED_UNIT="1500")
    site_log = job.output_directory / "logs/home.log"
    wait_until(lambda: "changed input" in site_log.read_text(), description="an execution during the audit")
    job.wait_for_status(lambda status: "earlier inputs" in status["message"])
    workspace.run_metacomm("cancel", "output")
    job.process.wait()
    job = resume_job()
    job.wait_for_exit()
    assert [int(row["value"]) for row in job.export_rows()] == list(range(6000))
    job.verify_results()


def test_inputs_that_were_leased_during_an_audit_get_their_hashes(workspace, resume_job):
    job = resume_job(SLOW_UNIT_COUNT="100", INPUT_MILLISECONDS="50")
    job.wait_for_exit()
    assert [int(row["value"]) for row in job.export_rows()] == list(range(6000))
    workspace.run_metacomm("retry", "output", "--units", 0, "--yes")
    job = resume_job(CHANGED_UNIT="5999")
    job.wait_for_exit(2)
    assert "inputs (among units" in job.read_output()


def test_refusal_discards_the_failures_of_changed_inputs(resume_job):
    # The audit would take 100 s.
    job = resume_job(SLOW_UNIT_COUNT="100", INPUT_MILLISECONDS="1000", FAILING_UNIT="1500")
    site_log = job.output_directory / "logs/home.log"
    wait_until(lambda: site_log.read_text().count("failed attempt") >= 3, description="the last attempt")
    for _ in range(20):
        time.sleep(0.2)
        assert job.get_status()["failed_count"] == 0
    job.signal_process("master", signal.SIGURG)
    job.wait_for_exit(2)
    assert "inputs (among units" in job.read_output()
    assert "failed" not in {row["status"] for row in job.export_rows()}


def test_unit_that_fails_during_an_audit_is_failed_after_it(resume_job):
    job = resume_job(SLOW_UNIT_COUNT="100", INPUT_MILLISECONDS="50", FAILING_UNIT="5000")
    job.wait_for_exit(1)
    assert [index for index, row in enumerate(job.export_rows()) if row["status"] != "saved"] == [5000]


@pytest.fixture
def start_probe(workspace, compile_program):
    """Starts programs/audit_probe.c in the given mode."""
    program = compile_program("programs/audit_probe.c")
    configuration = workspace.write_configuration(
        [{"name": "home", "workers": 2}], live_variables=["MODE"], checkpoint_interval="50ms"
    )
    return lambda mode: workspace.start_job(program, configuration=configuration, environment={"MODE": mode})


def test_no_earlier_result_is_handled_before_the_audit_ends(start_probe):
    job = start_probe("plain")
    job.wait_for_exit()
    assert "handled unit 1500" in job.read_output()
    job = start_probe("changed")
    job.wait_for_exit(2)
    assert "inputs (among units" in job.read_output()
    assert "handled unit" not in job.read_output()


def test_checkpoint_survives_an_unfinished_audit(workspace, start_probe):
    site_log = workspace.directory / "output/logs/home.log"
    job = start_probe("hold")
    job.wait_for_saved_count(1999)
    wait_for_checkpoint(workspace)
    workspace.run_metacomm("cancel", "output")
    job.process.wait()
    # The audit would take 100 s.
    job = start_probe("slow")
    wait_until(lambda: "mode slow" in site_log.read_text(), description="an execution during the audit")
    workspace.run_metacomm("cancel", "output")
    job.process.wait()
    start_probe("plain").wait_for_exit()
    assert "mode plain: loaded a checkpoint" in site_log.read_text()
