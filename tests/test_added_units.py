"""Units that a program adds with mc_add_units."""

import re

import pytest

UNIT_COUNT = 200


@pytest.fixture
def run_optimizer(workspace, compile_program):
    program = compile_program("programs/steady_state.c")

    def start_job(unit_count=UNIT_COUNT, options=()):
        return workspace.start_job(program, unit_count, options=["--workers", 4, *options])

    return start_job


def wait_for_digest(job, expected_status=0):
    job.wait_for_exit(expected_status)
    return re.findall(r"digest: (\d+)", job.read_output())[-1]


def test_restarted_master_replays_the_order_of_the_log(workspace, run_optimizer):
    hold_path = workspace.write_file("hold", bytes(100))
    job = run_optimizer()
    job.wait_for_saved_count(100)
    job.kill_process("master")
    hold_path.unlink()
    digest = wait_for_digest(job)
    rows = job.export_rows()
    assert len(rows) == UNIT_COUNT
    assert wait_for_digest(run_optimizer()) == digest
    assert job.export_rows() == rows


def test_retry_discards_the_units_that_were_added_later(workspace, run_optimizer):
    fail_path = workspace.write_file("fail", "150")
    job = run_optimizer()
    wait_for_digest(job, expected_status=1)
    rows = job.export_rows()
    fail_path.unlink()
    assert "discards the 49 units that were added after" in workspace.run_metacomm("retry", "output").stdout
    workspace.run_metacomm("retry", "output", "--yes")
    job = run_optimizer()
    wait_for_digest(job)
    assert job.export_rows()[:150] == rows[:150]
    job.verify_results()


def test_revision_may_add_more_or_fewer_units(run_optimizer):
    wait_for_digest(run_optimizer())
    for unit_count in (250, 100):
        job = run_optimizer(unit_count, ["--accept-changes"])
        wait_for_digest(job)
        assert len(job.export_rows()) == unit_count


@pytest.mark.parametrize(("suffix", "compiler"), [("cc", "mpicxx"), ("f90", "mpifort")])
def test_units_are_added_in_each_language(workspace, compile_program, suffix, compiler):
    program = compile_program(f"programs/added_units.{suffix}", compiler=f"{compiler}.metacomm")
    job = workspace.start_job(program, options=["--workers", 2])
    job.wait_for_exit(1)
    values = [row["value"] for row in job.export_rows()]
    assert values == [*map(str, range(1, 6)), "", *map(str, range(101, 115))]
