"""The benchmark studies, and the list schedule with which they are compared."""

import json
import sys

import pytest
from harness import DEFAULT_TIMEOUT, SOURCE_DIRECTORY

SCHEDULE_SCRIPT = """
from benchmarks.studies.list_schedule import compute_makespan
from benchmarks.studies.members import Member
from benchmarks.studies.sites import Fault, Testbed

first = Member("first", 0, 4, 0, 0, [], core_count=4, node_count=4)
second = Member("second", 0, 8, 0, 0, [first], gpu_count=1)
for faults in [], [Fault("host", "home", 3, 15)], [Fault("cut", "arm", 0, 60)]:
    print(compute_makespan([first, second], Testbed(has_allocations=False, faults=faults)))
print(compute_makespan([Member("long", row, 16, 0, 0, [], 4, 1, 1) for row in range(12)], Testbed()))
"""
ENVIRONMENT = {"PYTHONPATH": str(SOURCE_DIRECTORY)}


def test_list_schedule_respects_dependencies_resources_faults_and_time_limits(workspace):
    output = workspace.run_command(sys.executable, "-c", SCHEDULE_SCRIPT, environment=ENVIRONMENT).stdout
    # The GPU site takes 1.25 times as long, and its first allocation has room for two of three waves.
    expected_seconds = [4 + 10, 5 + 10, 4 + 10, 47 + 20]
    assert list(map(float, output.split())) == pytest.approx(expected_seconds, abs=0.11)


def test_small_study_is_verified_and_reported(workspace):
    options = ["--seeds", 2, "--scale", 0.02, "--without", "faults", "allocations", "store-limits"]
    options += ["--prefix", workspace.prefix, "--directory", "."]
    command = [sys.executable, "-m", "benchmarks.studies", "selection", *options]
    figures = json.loads(
        workspace.run_command(*command, environment=ENVIRONMENT, timeout=2 * DEFAULT_TIMEOUT).stdout
    )
    assert figures["member_count"] == 4 + 24 + 6 + 6
    assert 0 < figures["share_of_schedule"] < 1
    assert 0 < figures["core_time_shares"]["busy"] < 1
    assert figures["link_bytes"] > 0


def test_random_study_is_verified_and_reported(workspace):
    options = ["--seeds", 7, "--scale", 0.02, "--without", "faults", "allocations", "store-limits"]
    options += ["--prefix", workspace.prefix, "--directory", "."]
    command = [sys.executable, "-m", "benchmarks.studies", "random", *options]
    figures = json.loads(
        workspace.run_command(*command, environment=ENVIRONMENT, timeout=2 * DEFAULT_TIMEOUT).stdout
    )
    assert len(figures["shape"]["stages"]) == 3
    assert 0 < figures["share_of_schedule"] <= figures["share_with_last_partial"] < 1
