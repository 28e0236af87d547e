"""Outputs that are declared through a staged link, and that have an old version."""

import pytest
from table_support import format_numbered_table, list_column, run_table


def run_model(workspace, script, expected_status=0):
    results_directory = workspace.directory / "model" / "results"
    results_directory.mkdir(parents=True)
    (results_directory / "flow.txt").write_text("50\n")
    results_directory.with_name("latest").symlink_to("results")
    return run_table(
        workspace,
        format_numbered_table(3),
        *["sh", "-ec", script, "{x}"],
        options=["--shared-input", "model:.", "--output-column", "flow=latest/flow.txt", "--discard-stdout"],
        configuration=workspace.write_configuration([{"name": "home", "workers": 1}], order="id"),
        expected_status=expected_status,
    )


@pytest.mark.parametrize(
    "script",
    [
        "echo $0 > results/flow.txt",
        "echo $0 > new; mv new results/flow.txt",
        "read old < results/flow.txt; echo $((old - 50 + $0)) > results/flow.txt",
        "read old < results/flow.txt; echo $((old - 50 + $0)) > latest/flow.txt",
        "set -C; echo $0 > latest/flow.txt",
        "echo $0 >> latest/flow.txt",
    ],
)
def test_member_may_write_the_output_by_either_name(workspace, script):
    assert [float(value) for value in list_column(run_model(workspace, script), "flow")] == [0, 1, 2]


@pytest.mark.parametrize("statement", ["true", "echo $0 >> results/flow.txt"])
def test_old_version_is_not_saved(workspace, statement):
    script = f"if [ $0 = 2 ]; then {statement}; else echo $0 > results/flow.txt; fi"
    job = run_model(workspace, script, expected_status=1)
    assert [float(value) for value in list_column(job, "flow", "--status", "saved")] == [0, 1]
