"""Histories with faults of whole sites.

METACOMM_SITE_SEEDS="1 2 3" adds longer ones. A seed that is a multiple of 4 runs a study.
"""

import os

import pytest
from history import site_checks
from history.record import History, assert_doctored_histories_are_detected, find_violations, record_event
from history.site_scenario import SiteScenario

STEP_COUNTS = {6: 2, 23: 2} | {int(word): 8 for word in os.environ.get("METACOMM_SITE_SEEDS", "").split()}


@pytest.mark.parametrize("seed", STEP_COUNTS, ids="seed{}".format)
def test_site_history_keeps_every_promise(workspace, seed):
    scenario = SiteScenario(workspace, seed, step_count=STEP_COUNTS[seed], is_study=seed % 4 == 0)
    assert find_violations(scenario.record_history(), site_checks.SITE_CHECKS) == {}


def replace_result(history):
    history.get_last("read").results["0"] = "0 input0 second"


def swap_input(history):
    history.get_last("final").results["0"] = "0 input1 first"


def lose_exclusion(history):
    history.get_last("final").excluded_hosts.clear()


def cut_confirming_site(history):
    history.get_last("fault").keys["site"] = "home"


def refuse_job(history):
    history.get_last("exit").exit_status = 2


def test_every_check_detects_a_doctored_history(tmp_path):
    results = {"0": "0 input0 first"}
    record_event(tmp_path, "read", host="a", results=results)
    record_event(tmp_path, "fault", name="fault0", keys={"action": "cut", "site": "arm"})
    command = {"arguments": ["exclude", "unused0"], "host": "a", "site": "home", "is_job_live": True}
    record_event(tmp_path, "command", exit_status=0, start_time=float("inf"), **command)
    record_event(tmp_path, "exit", exit_status=0, allowed_statuses=[0], output="")
    final = {"results": results, "executions": list(results.values()), "excluded_hosts": ["unused0"]}
    record_event(tmp_path, "final", row_count=1, **final)
    cases = [
        (replace_result, site_checks.check_read_results_are_final),
        (swap_input, site_checks.check_every_row_has_a_result_of_its_own),
        (lose_exclusion, site_checks.check_confirmed_exclusions_last),
        (cut_confirming_site, site_checks.check_cut_off_site_confirms_nothing),
        (refuse_job, site_checks.check_exit_statuses),
    ]
    assert_doctored_histories_are_detected(History(tmp_path), site_checks.SITE_CHECKS, cases)
