"""The history checker for table runs and metacomm.map. test_history.py has its environment variables."""

import pytest
from history.member_scenario import MEMBER_CHECKS, MemberScenario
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
