"""The main job at small scale: one ensemble across three unlike sites, with faults."""

import signal

from harness import wait_until

LINK = {"bandwidth": "20Mbit/s", "delay": "80ms", "queue": "500ms"}


def test_flood_ensemble_survives_kills_and_a_cut(workspace, build_directory):
    member_count = 1500
    program = [build_directory / "bin/flood_ensemble", "--members", member_count]
    configuration = workspace.write_three_site_configuration(6, LINK)
    job = workspace.start_job(
        *program, "--unit-seconds", 0.1, "--trace", "trace", configuration=configuration
    )
    job.wait_for_saved_count(100)
    for site in ["x86", "legacy", "arm"]:
        job.kill_process("worker", site=site)
    workspace.run_metacomm("testbed", "cut", job.output_directory, "legacy")
    job.wait_for_saved_count(job.get_status()["saved_count"] + 200)
    job.kill_process("worker", index=1, site="legacy")
    job.kill_process("master")
    workspace.run_metacomm("testbed", "heal", job.output_directory, "legacy")
    job.wait_for_exit()

    job.verify_results()
    workspace.run_command(*program, "--verify", job.output_directory)
    assert (workspace.directory / "trace").read_text().count("start") < 1.05 * member_count
    rows = job.export_rows("--provenance", "--fields", "member_id")
    assert [int(row["member_id"]) for row in rows] == list(range(member_count))
    assert {row["site"] for row in rows} == {"x86", "legacy", "arm"}
    assert not workspace.find_live_processes()


def test_input_that_a_site_cannot_hold_is_computed_elsewhere(workspace, typed_ensemble):
    configuration = workspace.write_three_site_configuration(2, max_attempts=1)
    rows = workspace.run_job(typed_ensemble, 300, 20, configuration=configuration).export_rows("--provenance")
    assert [int(row["key"]) for row in rows] == [(unit % 5 == 0) * 2**32 - unit for unit in range(300)]
    legacy_units = [int(row["unit_id"]) for row in rows if row["site"] == "legacy"]
    assert legacy_units
    assert all(unit % 5 != 0 for unit in legacy_units)


def test_input_that_no_site_can_hold_fails_explicitly(workspace, typed_ensemble):
    sites = [{"name": "home", "workers": 0}, {"name": "legacy", "abi": "ppc32", "workers": 2}]
    job = workspace.run_job(
        typed_ensemble, 10, 0, configuration=workspace.write_configuration(sites), expected_status=1
    )
    assert [row["unit_id"] for row in job.export_rows("--status", "failed")] == ["0", "5"]
    report = workspace.run_metacomm("failures", job.output_directory, "--units", 0).stdout
    assert "field key: value 42949672" in report


def test_unit_that_crashes_every_worker_fails_alone(workspace, typed_ensemble):
    configuration = workspace.write_three_site_configuration(2)
    job = workspace.run_job(typed_ensemble, 100, 2, 43, configuration=configuration, expected_status=1)
    status = job.get_status()
    assert (status["saved_count"], status["failed_count"]) == (99, 1)
    job.verify_results(expected_status=1)
    report = workspace.run_metacomm("failures", job.output_directory).stdout
    assert "units: 43\n" in report and "signal 6" in report


def test_interrupted_run_leaves_no_process_and_resumes(workspace, typed_ensemble):
    configuration = workspace.write_three_site_configuration(1)
    job = workspace.start_job(typed_ensemble, 2000, 500, configuration=configuration)
    job.wait_for_saved_count(3)
    job.process.send_signal(signal.SIGINT)
    job.wait_for_exit(3)
    wait_until(lambda: not workspace.find_live_processes(), description="the exit of all processes")
    saved_rows = job.export_rows("--provenance")

    workspace.run_job(typed_ensemble, 2001, 0, configuration=configuration, expected_status=2)
    job = workspace.run_job(
        typed_ensemble, 2000, 0, configuration=configuration, options=["--accept-changes"]
    )
    job.verify_results()
    rows = job.export_rows("--provenance")
    assert saved_rows and all(rows[int(row["unit_id"])] == row for row in saved_rows)
