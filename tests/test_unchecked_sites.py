"""A site or a resume that cannot be checked has status 2, and each remedy that its message names works."""

import math

import pytest
from table_support import format_numbered_table, list_column, run_table

SIDE_EFFECT_MODEL = 'printf $(($1 + 1)).5 | tee "$2/report$1"'
BINARY_MODEL = '"$2/model.$METACOMM_SITE" $1'


def run_sites(workspace, script, row_count, worker_counts, *options, expected_status=0, **settings):
    """`worker_counts` are those of the sites home and away."""
    sites = [
        {"name": "home", "workers": worker_counts[0]},
        {"name": "away", "workers": worker_counts[1], "command_prefix": ["env", "BASIN_NAME=upper"]},
    ]
    if (directory := workspace.directory / "away_project").exists():
        sites[1]["working_directory"] = str(directory)
    return run_table(
        workspace,
        format_numbered_table(row_count),
        *["sh", "-c", script, "sh", "{x}", str(workspace.directory)],
        options=["--append", *options],
        configuration=workspace.write_configuration(sites, **settings),
        expected_status=expected_status,
    )


def test_unchecked_results_are_kept_and_can_be_discarded(workspace):
    run_sites(workspace, SIDE_EFFECT_MODEL, 2, (1, 0))
    job = run_sites(workspace, SIDE_EFFECT_MODEL, 4, (0, 1), expected_status=2)
    assert "retry DIR --disputed" in job.read_output()
    assert list_column(job, "stdout") == ["1.5", "2.5", "3.5", "4.5"]
    workspace.run_metacomm("verify", "output", expected_status=1)
    workspace.run_metacomm("retry", "output", "--disputed")
    job = run_sites(workspace, SIDE_EFFECT_MODEL, 4, (1, 0))
    assert list_column(job, "site", "--provenance") == ["home"] * 4
    job.verify_results()


@pytest.mark.parametrize("is_correct", [True, False])
def test_repeated_command_checks_the_site_again(workspace, is_correct):
    # The observer ignores paths below /proc.
    outage = f"[ $1 -ge 2 ] || [ ! -e /proc/self/root{workspace.directory}/outage ] || exit 1"
    script = f"{outage}; printf $(($1 + 1 + {0 if is_correct else '$(env | grep -c ^BASIN_)'})).5"
    run_sites(workspace, script, 2, (1, 0))
    workspace.write_file("outage", "")
    job = run_sites(workspace, script, 4, (0, 1), expected_status=2)
    assert "fails when it is repeated" in job.read_output()
    (workspace.directory / "outage").unlink()
    job = run_sites(workspace, script, 4, (1, 1), expected_status=0 if is_correct else 2)
    assert "was not checked" not in job.read_output().splitlines()[-1]
    assert is_correct or "does not reproduce" in job.read_output()


def write_binary_models(workspace):
    for site in ("home", "away"):
        script = f"#!/bin/sh\nprintf $(($1 + 1)).5 > peak; printf '\\001{site}' > map.bin\n"
        workspace.write_file(f"model.{site}", script, 0o755)
    # Otherwise the sites would be known to have the same files.
    (workspace.directory / "away_project").mkdir()


def test_binary_output_alone_is_accepted_without_a_check(workspace):
    write_binary_models(workspace)
    run_sites(workspace, BINARY_MODEL, 2, (1, 0), "--output-file", "map.bin")
    job = run_sites(workspace, BINARY_MODEL, 4, (0, 1), "--output-file", "map.bin", expected_status=2)
    assert "--output-array" in job.read_output() and "result_tolerance = inf" in job.read_output()
    job = run_sites(workspace, BINARY_MODEL, 4, (0, 1), "--output-file", "map.bin", result_tolerance=math.inf)
    job.verify_results()


def test_binary_output_beside_a_number_gives_a_warning(workspace):
    write_binary_models(workspace)
    options = ["--output-file", "map.bin", "--output-column", "peak=peak,shape=scalar"]
    run_sites(workspace, BINARY_MODEL, 2, (1, 0), *options)
    assert "the bytes of map_bin" in run_sites(workspace, BINARY_MODEL, 4, (0, 1), *options).read_output()


@pytest.mark.parametrize(
    "options, settings",
    [(["--recompute"], {}), ([], {"result_tolerance": math.inf})],
    ids=["recompute", "inf"],
)
def test_resume_with_side_effects_and_other_threads_has_remedies(workspace, options, settings):
    run_sites(workspace, SIDE_EFFECT_MODEL, 2, (1, 0))
    workspace.environment["OMP_NUM_THREADS"] = "3"
    job = run_sites(workspace, SIDE_EFFECT_MODEL, 4, (1, 0), expected_status=2)
    assert job.get_status()["saved_count"] == 2
    job = run_sites(workspace, SIDE_EFFECT_MODEL, 4, (1, 0), *options, **settings)
    assert list_column(job, "stdout") == ["1.5", "2.5", "3.5", "4.5"]
