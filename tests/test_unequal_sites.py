"""Checks and trials of sites whose hosts do not fit every member (docs/resources.md)."""

import os
from pathlib import Path

import pytest
from resource_support import write_rows

GPU_MEMBER = '#!/bin/sh\n[ "$1" = 0 ] || [ -n "$CUDA_VISIBLE_DEVICES" ] || exit 1\necho $((100 + $1))\n'
STUDY = """
table = "rows.csv"

[[stage]]
name = "runoff"
command = ["sh", "-c", "echo {gpus} > count"]
output_column = ["count=count,shape=scalar"]

[[stage]]
name = "flood"
command = ["./member.sh", "{runoff.count}"]
gpus = "{runoff.count}"
"""


def write_sites(workspace, gpu_count=1, **cpu_site):
    workspace.write_file("member.sh", GPU_MEMBER, 0o755)
    sites = [
        {"name": "gpu", "emulate_hosts": {"count": 1, "cores": 1, "gpus": gpu_count}},
        {"name": "cpu", "emulate_hosts": {"count": 1, "cores": 1}} | cpu_site,
    ]
    return workspace.write_configuration(sites, ignored_paths=["hold"])


@pytest.mark.parametrize(("offset", "expected_status"), [(100, 0), (500, 2)])
def test_site_that_fits_no_saved_unit_is_checked_with_one_of_its_own(workspace, offset, expected_status):
    # Without a GPU, this build of the model gives another number for a row that needs one.
    script = f'#!/bin/sh\n[ "$1" = 0 ] && echo {offset} || echo 7\n'
    configuration = write_sites(workspace, program=[str(workspace.write_file("cpu.sh", script, 0o755))])
    options = ["--table", "rows.csv", "--gpus", "{gpus}"]
    # The site with the GPU saves all references, and then waits in its first row without one.
    hold_path = workspace.write_file("hold", "")
    workspace.write_file(
        "member.sh", GPU_MEMBER + f'while [ "$1" = 0 -a -e {hold_path} ]; do sleep 0.1; done\n', 0o755
    )
    write_rows(workspace, [{"gpus": 1}] * 64)
    workspace.run_job("./member.sh", "{gpus}", configuration=configuration, options=options)
    write_rows(workspace, [{"gpus": 1}] * 64 + [{"gpus": 0}] * 4)
    job = workspace.start_job(
        "./member.sh", "{gpus}", configuration=configuration, options=[*options, "--append"]
    )
    job.wait_for_saved_count(65)
    hold_path.unlink()
    job.wait_for_exit(expected_status)
    assert "was not checked" not in job.read_output()


@pytest.mark.parametrize("gpu_count", [1, 0])
@pytest.mark.parametrize("is_study", [False, True])
def test_preflight_fails_only_if_a_member_fits_no_site(workspace, is_study, gpu_count):
    write_rows(workspace, [{"gpus": 1}])
    workspace.write_file("study.toml", STUDY)
    table = ["--table", "rows.csv", "--gpus", "{gpus}", "--", "./member.sh", "{gpus}"]
    arguments = [
        "--config",
        write_sites(workspace, gpu_count),
        *(["--study", "study.toml"] if is_study else table),
    ]
    report = workspace.run_metacomm("preflight", *arguments, expected_status=1 - gpu_count).stdout
    assert "site cpu: ok" in report
    assert "was not tried, because it fits no host: it needs 1 core and 1 GPU" in report
    assert ("fits no host of any site" in report) == (gpu_count == 0)


def test_job_removes_the_ledger_that_a_killed_one_has_left(workspace):
    path = Path(f"/dev/shm/metacomm-resources-{os.geteuid()}-test{os.getpid()}")
    path.touch()
    write_rows(workspace, [{"x": 0}])
    try:
        workspace.run_job("true", options=["--table", "rows.csv", "--cores", "1", "--workers", "1"])
        assert not path.exists()
    finally:
        path.unlink(missing_ok=True)
