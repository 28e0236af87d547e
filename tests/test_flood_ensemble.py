"""The flood ensemble example, and the benchmark suite that runs it."""

import json
import re
import sys

import pytest
from harness import SOURCE_DIRECTORY

MEMBER_COUNT = 40


@pytest.fixture
def program(build_directory):
    return [build_directory / "bin/flood_ensemble", "--members", MEMBER_COUNT]


def write_forcing(workspace, row_count, last_row="0,2"):
    rows = [f"{day % 7 * 4.5},2.5" for day in range(row_count - 1)] + [last_row]
    lines = ["date,precip_mm,pet_mm"] + [f"day{day},{row}" for day, row in enumerate(rows)]
    return workspace.write_file("forcing.csv", "\r\n".join(lines))


def test_verification_accepts_only_the_same_model(workspace, program):
    program += ["--forcing", write_forcing(workspace, 2865), "--rainfall-sigma", 0.3]
    workspace.run_job(*program, configuration=workspace.write_three_site_configuration())
    assert "verified 40 of 40" in workspace.run_command(*program, "--verify", "output").stdout

    other_model = workspace.run_command(*program, "--seed", 2, "--verify", "output", expected_status=1)
    assert "verified 0 of 40" in other_model.stdout
    missing_unit = workspace.run_command(*program, "--members", 41, "--verify", "output", expected_status=1)
    assert "verified 40 of 41" in missing_unit.stdout


@pytest.mark.parametrize(
    ("row_count", "last_row", "expected_message"),
    [
        (100, "0,2", "expected at least 2865 rows, found 100"),
        (2865, "-1,2", "forcing.csv:2866: precip_mm and pet_mm must be numbers"),
        (2865, "1", "forcing.csv:2866: precip_mm and pet_mm must be numbers"),
    ],
)
def test_invalid_forcing_is_explained(workspace, program, row_count, last_row, expected_message):
    path = write_forcing(workspace, row_count, last_row)
    assert expected_message in workspace.run_command(*program, "--forcing", path, expected_status=2).stderr


def test_benchmark_suite_verifies_and_reports(workspace, build_directory):
    options = ["--build-directory", build_directory, "--scratch-directory", ".", "--peers", "none"]
    options += ["--scale", 0.0005, "--json", "report.json", "--plot", "report.png"]
    workspace.run_command(
        *(sys.executable, "-m", "benchmarks.suite", "dispatch", *options),
        environment={"PYTHONPATH": str(SOURCE_DIRECTORY)},
    )
    (run,) = json.loads((workspace.directory / "report.json").read_text())["runs"]
    figures = {figure["name"]: figure["value"] for figure in run["figures"]}
    assert figures["rate"] * figures["launch to last saved result"] == pytest.approx(100_000)
    assert (workspace.directory / "report.png").read_bytes().startswith(b"\x89PNG")


def test_calibration_finds_the_true_parameters_and_repeats_its_optimum(workspace, build_directory):
    command = [build_directory / "bin/flood_calibration", 4000]
    first_line, second_line = (
        re.search("x1 = .*", workspace.run_job(*command, options=["--workers", 2]).read_output())[0]
        for _ in range(2)
    )
    assert first_line == second_line
    assert float(first_line.split()[2]) == pytest.approx(350, rel=0.05)
