"""Predicted durations, stalls and hangs on real processes. tests/scheduling/ bounds their cost."""

import pytest
from table_support import format_numbered_table, list_column, run_table, start_table

MEMBER_COUNT = 120
# Member 110 is the longest by far.
SIZES = [40 if index == 110 else 1 + index * 7 % 10 for index in range(MEMBER_COUNT)]


@pytest.mark.parametrize("order", ["predicted", "id"])
def test_long_member_starts_before_its_turn(workspace, order):
    table = "index,seconds\n" + "".join(f"{index},{size * 0.04:.2f}\n" for index, size in enumerate(SIZES))
    starts = workspace.directory / "starts"
    configuration = workspace.write_configuration([{"name": "home", "workers": 6}], order=order)
    script = f"echo {{index}} >> {starts}; sleep {{seconds}}"
    run_table(workspace, table, "sh", "-c", script, configuration=configuration)
    assert (starts.read_text().split().index("110") < 95) == (order == "predicted")


def test_stall_timeout_stops_the_job_and_fails_no_member(workspace):
    marker = workspace.directory / "outage"
    configuration = workspace.write_configuration(
        [{"name": "home", "workers": 2}], stall_timeout="1s", ignored_paths=[marker]
    )
    script = f"sleep 0.1; test ! -e {marker} && echo {{x}}"
    arguments = (workspace, format_numbered_table(60), "sh", "-c", script)
    job = start_table(*arguments, configuration=configuration)
    job.wait_for_saved_count(3)
    marker.touch()
    job.wait_for_exit(expected_status=3)
    status = job.get_status()
    assert status["failed_count"] == 0
    assert "stall_timeout" in status["message"]
    marker.unlink()
    assert len(list_column(run_table(*arguments, configuration=configuration), "x")) == 60


def test_hung_member_with_side_effects_is_ended_and_never_copied(workspace):
    directory = workspace.directory
    # The second attempt fails if the first is still alive.
    script = (
        f"test {{x}} != 3 || if [ -e {directory}/pid ]; then ! kill -0 $(cat {directory}/pid); "
        f"else echo $$ > {directory}/pid; exec sleep 1000; fi && echo {{x}} > {directory}/archive-{{x}}"
    )
    configuration = workspace.write_configuration([{"name": "home", "workers": 2}], max_attempts=1)
    run_table(workspace, format_numbered_table(6), "sh", "-c", script, configuration=configuration)
    assert len(list(directory.glob("archive-*"))) == 6


def test_hung_member_has_ended_before_its_next_attempt_although_its_reaper_is_slow(workspace):
    directory = workspace.directory
    script = f"""
        if [ {{x}} = 3 ] && [ -e {directory}/pids ]; then
          read member reaper < {directory}/pids
          grep -s State /proc/$member/status > {directory}/state
          kill -CONT $reaper
        elif [ {{x}} = 3 ]; then
          echo $$ $PPID > {directory}/pids; kill -STOP $PPID; exec sleep 1000
        fi
        echo {{x}} > {directory}/archive-{{x}}"""
    run_table(workspace, format_numbered_table(6), "sh", "-c", script)
    assert "sleeping" not in (directory / "state").read_text()
