"""`metacomm preflight`."""

import re

import pytest
from launcher_support import assign_ports


@pytest.fixture
def program(compile_program):
    return [compile_program("programs/scheduling_probe.c"), 1_000_000, 20, 100]


def run_preflight(workspace, configuration, *arguments, expected_status=0):
    directory = workspace.directory / "temporary"
    directory.mkdir()
    completed = workspace.run_metacomm(
        "preflight",
        "--config",
        configuration,
        *arguments,
        expected_status=expected_status,
        environment={"TMPDIR": str(directory)},
    )
    assert list(directory.iterdir()) == []
    assert workspace.find_live_processes() == []
    return completed.stdout


def test_report_has_each_site_and_a_projection(workspace, program):
    configuration = workspace.write_three_site_configuration(100, {"bandwidth": "20Mbit/s", "delay": "10ms"})
    report = run_preflight(workspace, configuration, "--", *program)
    assert all(f"site {name}: ok" in report for name in ("x86", "legacy", "arm"))
    assert report.count("formats: big-endian") == 1
    assert report.count("unit 0 has the same values as at site x86") == 2
    assert "link to x86: round trip" in report
    assert "projection for 1000000 units" in report
    assert "disk: 800.0 MB" in report


def test_short_job_reports_the_bandwidth_and_what_a_precision_would_save(workspace):
    table = workspace.write_file("members.csv", "gain\n" + "".join(f"{number + 1}\n" for number in range(20)))
    model = workspace.write_file(
        "model.awk",
        'BEGIN { for (i = 1; i <= 5000; ++i) printf "%.17g\\n", 3 + sin(i / (100 + gain)) > "flow.txt" }',
    )
    sites = [{"name": "home", "workers": 0}, {"name": "far", "workers": 5000}]
    links = [{"sites": ["home", "far"], "emulate": {"bandwidth": "4Mbit/s", "delay": "10ms"}}]
    arguments = ["--table", table, "--output-column", "flow=flow.txt,column=1"]
    arguments += ["--", "awk", "-v", "gain={gain}", "-f", model]
    report = run_preflight(workspace, workspace.write_configuration(sites, links), *arguments)
    rates = re.search(r"bandwidth: (\S+) Mbit/s to home, (\S+) Mbit/s from it", report).groups()
    # BandwidthProbeTest checks the accuracy, which here depends on the machine's load.
    assert all(0 < float(rate) < 20 for rate in rates)
    assert float(re.search(r"precision of 0.001 for flow would send (\S+) times fewer", report)[1]) > 2


def test_site_with_other_results_and_site_that_fails_are_named(workspace):
    table = workspace.write_file("members.csv", "depth\n" + "".join(f"{number}\n" for number in range(50)))
    sites = [
        {"name": "home", "workers": 1},
        {"name": "other", "workers": 1, "program": ["echo", "other"]},
        {"name": "broken", "workers": 1, "program": ["false"]},
    ]
    arguments = ["--table", table, "--wait", "5s", "--", "echo", "{depth}"]
    report = run_preflight(workspace, workspace.write_configuration(sites), *arguments, expected_status=1)
    assert "unit 0 differs from site home in stdout" in report
    assert "site broken: FAILED" in report


def test_blocked_link_is_named(workspace, program):
    # No gateway listens on the public address.
    sites = [
        {"name": "home", "workers": 0, "public_addresses": ["127.0.0.9"]},
        {"name": "away", "workers": 1},
    ]
    configuration = workspace.write_configuration(assign_ports(sites))
    report = run_preflight(workspace, configuration, "--wait", "2s", "--", *program, expected_status=1)
    assert "the gateways of site away have not reached those of site home (ports from" in report


def test_projection_represents_a_sorted_table(workspace):
    # The whole table gives at most 37 units/s, and its first rows give up to 333.
    table = workspace.write_file("members.csv", "time\n" + "0.03\n" * 500 + "0.3\n" * 4500)
    configuration = workspace.write_configuration([{"name": "home", "workers": 10}])
    report = run_preflight(
        workspace, configuration, "--wait", "1h", "--table", table, "--", "sleep", "{time}"
    )
    assert float(re.search(r"at (\S+) units/s", report)[1]) < 40


def test_report_counts_the_sampled_units_that_were_not_awaited(workspace):
    # 48 members of 1 s exceed a tenth of --wait, so the trial ends after the first ones.
    table = workspace.write_file("members.csv", "time\n" + "1\n" * 500 + "100000\n" * 500)
    configuration = workspace.write_configuration([{"name": "home", "workers": 2}])
    report = run_preflight(
        workspace, configuration, "--wait", "2m", "--table", table, "--", "sleep", "{time}"
    )
    assert 24 <= int(re.search(r"(\d+) sampled units were not awaited.*--wait", report)[1]) < 48
    assert "at least" not in report


def test_projection_uses_the_durations_that_the_inputs_predict(workspace):
    # The first rows would give 58 units/s.
    durations = [0.03, 0.03, 0.03, 0.6] * 100 + [0.6] * 3000
    table = workspace.write_file("members.csv", "time\n" + "".join(f"{value}\n" for value in durations))
    configuration = workspace.write_configuration([{"name": "home", "workers": 10}])
    report = run_preflight(workspace, configuration, "--table", table, "--", "sleep", "{time}")
    assert "predicted from a sample" in report
    assert float(re.search(r"at (\S+) units/s", report)[1]) < 35
