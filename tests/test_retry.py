"""`metacomm retry` of saved units and of earlier rounds."""

import bisect
import collections
import time

import pytest
from harness import disable_observer
from launcher_support import hold_unit
from revision_support import UNIT_COUNT, Probe, export_column


class ClockProbe(Probe):
    """Each result has the start time of its execution, which identifies it without a change of any input."""

    def __init__(self, workspace, round_count=1, observe=True):
        super().__init__(workspace, "clock", round_count)
        if not observe:
            sites = [{"name": "local", "workers": 2}]
            self.options = ["--config", workspace.write_configuration(sites, **disable_observer())]
        self.phase_start_times = [0]

    def start_phase(self):
        self.phase_start_times.append(time.time_ns() // 1000)

    def export_phases(self, job):
        """Returns the phase, from 1, in which each saved unit's execution started."""
        rows = job.export_rows("--status", "saved")
        return [bisect.bisect(self.phase_start_times, int(row["external"])) for row in rows]


def check_results_are_handled_once(job):
    assert f"handled sum: {sum(export_column(job, 'external'))}\n" in job.read_output()


@pytest.mark.parametrize("is_running", [False, True])
def test_saved_units_are_replaced_and_handled_once(workspace, is_running):
    probe = ClockProbe(workspace)
    job = probe.start_held(UNIT_COUNT - 1) if is_running else probe.run()
    probe.start_phase()
    output = workspace.run_metacomm("retry", "output", "--units", "1-3,11").stdout
    assert output.startswith(f"{3 if is_running else 4} saved and 0 failed units")
    if is_running:
        # Unit 11 has read the old value, and delivers it after the retry.
        job.wait_for_status(lambda _: 2 in probe.export_phases(job))
        probe.release()
        job.wait_for_exit()
    else:
        for command in ("export", "verify"):
            assert "`metacomm retry` discards" in workspace.run_metacomm(command, "output").stderr
        job = probe.run()
    assert probe.export_phases(job) == [1, 2, 2, 2, *[1] * 7, 2]
    check_results_are_handled_once(job)
    job.verify_results()


@pytest.mark.parametrize("is_running", [False, True])
def test_retry_of_an_earlier_round_discards_the_later_ones_after_confirmation(workspace, is_running):
    probe = ClockProbe(workspace, round_count=3)
    job = probe.start_held(3 * UNIT_COUNT - 1) if is_running else probe.run()
    probe.start_phase()
    refusal = workspace.run_metacomm("retry", "output", "--units", 0, expected_status=2)
    assert "the 2 rounds after round 1, with 24 units; add --yes" in refusal.stderr
    workspace.run_metacomm("retry", "output", "--units", 0, "--yes")
    if is_running:
        job.wait_for_status(lambda _: 2 in probe.export_phases(job))
        probe.release()
        job.wait_for_exit()
    else:
        job = probe.run()
    start_times = export_column(job, "external")
    round_inputs = [1 + sum(start_times[: index * UNIT_COUNT]) for index in range(3)]
    assert export_column(job, "input") == [value for value in round_inputs for _ in range(UNIT_COUNT)]
    assert probe.export_phases(job) == [2] + [1] * 11 + [2] * 24
    check_results_are_handled_once(job)


@pytest.mark.parametrize("observe", [False, True])
def test_request_is_applied_once(workspace, observe):
    probe = ClockProbe(workspace, observe=observe)
    probe.run()
    workspace.run_metacomm("retry", "output", "--units", 0)
    for _ in range(2):
        probe.start_phase()
        job = probe.run()
        for path in job.output_directory.glob("master_status*.json"):
            path.unlink()
    assert probe.export_phases(job) == [2] + [1] * 11


@pytest.mark.parametrize("has_further_request", [False, True])
@pytest.mark.parametrize("observe", [False, True])
def test_request_that_arrives_after_a_later_one_is_applied_once(workspace, has_further_request, observe):
    probe = ClockProbe(workspace, observe=observe)
    queue_directory = probe.run().output_directory / "log/commands"
    for unit_id in (0, 1):
        workspace.run_metacomm("retry", "output", "--units", unit_id)
    # The first request is on a disconnected holder while the master applies the second.
    queue = {path: path.read_bytes() for path in queue_directory.iterdir()}
    sorted(queue)[-2].unlink()
    probe.start_phase()
    assert probe.export_phases(probe.run()) == [1, 2] + [1] * 10
    for path, contents in queue.items():
        path.write_bytes(contents)
    assert "`metacomm retry` discards" in workspace.run_metacomm("export", "output").stderr
    if has_further_request:
        workspace.run_metacomm("retry", "output", "--units", 2)
    for _ in range(2):
        probe.start_phase()
        assert probe.export_phases(probe.run()) == [3, 2, 3 if has_further_request else 1] + [1] * 9


def test_unknown_unit_or_revision_is_refused(workspace):
    Probe(workspace).run()
    refusal = workspace.run_metacomm("retry", "output", "--units", 12, expected_status=2)
    assert "the run has 12 units" in refusal.stderr
    assert (
        "revision is 1"
        in workspace.run_metacomm("retry", "output", "--revision", 2, expected_status=2).stderr
    )


@pytest.mark.parametrize("retried_sites", [["legacy"], ["legacy", "arm"]])
def test_discarded_results_are_deducted_from_their_sites(workspace, compile_program, retried_sites):
    hold_path = hold_unit(workspace)
    program = [compile_program("programs/scheduling_probe.c"), 600, 20, 4]
    job = workspace.start_job(*program, configuration=workspace.write_three_site_configuration())
    job.wait_for_saved_count(599)
    rows = [row for row in job.export_rows("--provenance") if row["site"] in retried_sites]
    workspace.run_metacomm("retry", "output", "--units", ",".join(row["unit_id"] for row in rows))
    hold_path.unlink()
    job.wait_for_exit()
    counts = collections.Counter(row["site"] for row in job.export_rows("--provenance"))
    assert (
        collections.Counter({site["name"]: site["saved_count"] for site in job.get_status()["sites"]})
        == counts
    )
