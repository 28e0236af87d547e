"""The history checker for table runs and metacomm.map. test_history.py has its environment variables."""

import pytest
from history import member_scenario
from history.member_scenario import MEMBER_CHECKS, MemberScenario
from history.record import assert_doctored_histories_are_detected
from test_history import DURATION, SEEDS, assert_no_violations


@pytest.fixture(params=["table", "python"])
def interpreter(request):
    return request.getfixturevalue("python") if request.param == "python" else None


@pytest.mark.parametrize("seed", SEEDS[::5])
def test_process_faults_keep_every_promise(workspace, interpreter, seed):
    scenario = MemberScenario(workspace, interpreter, seed, int(DURATION * (250 if interpreter else 80)))
    assert_no_violations(scenario.run_with_process_faults(2 * DURATION), MEMBER_CHECKS)


@pytest.mark.parametrize("seed", SEEDS[::5])
def test_host_loss_keeps_every_promise(workspace, interpreter, seed):
    scenario = MemberScenario(workspace, interpreter, seed, 1500 if interpreter else 600)
    assert_no_violations(scenario.run_with_host_loss(), MEMBER_CHECKS)


def export_wrong_value(history):
    history.select("export")[0].wrong_units.append((7, ""))


def export_execution_of_other_unit(history):
    first, second = history.get_last("export").executions[:2]
    first[1] = second[1]


def lose_result(history):
    history.get_last("export").executions.pop()


def replace_exported_result(history):
    retried_units = {unit for retry in history.select("retry") for unit in retry.units}
    next(entry for entry in history.select("export")[0].executions if entry[0] not in retried_units)[1] += 1


def restore_discarded_result(history):
    unit = next(retry for retry in history.select("retry") if retry.exit_status == 0).units[0]
    final_entry = next(entry for entry in history.get_last("export").executions if entry[0] == unit)
    final_entry[1] = dict(history.select("export")[0].executions)[unit]


MEMBER_CASES = [
    (export_wrong_value, member_scenario.check_exact_values),
    (export_execution_of_other_unit, member_scenario.check_exact_values),
    (lose_result, member_scenario.check_durability),
    (replace_exported_result, member_scenario.check_durability),
    (restore_discarded_result, member_scenario.check_retries),
]


def test_every_check_detects_a_doctored_history(workspace):
    history = MemberScenario(workspace, None, 6, 40).run_without_faults()
    assert_doctored_histories_are_detected(history, MEMBER_CHECKS, MEMBER_CASES)
