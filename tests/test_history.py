"""The history checker: random faults on real processes, and a check of what the clients saw.

METACOMM_FIRST_SEED, METACOMM_SEED_COUNT and METACOMM_HISTORY_SECONDS select other seeds and longer runs.
"""

import os

import pytest
from history.addition_scenario import ADDITION_CHECKS, run_addition_scenario
from history.checkpoint_scenario import CHECKPOINT_CHECKS, CheckpointScenario
from history.ensemble_checks import ENSEMBLE_CHECKS
from history.message_checks import MESSAGE_CHECKS
from history.record import find_violations
from history.reissue_checks import (
    REISSUE_CHECKS,
    check_answers,
    check_only_last_tasks_run_again,
    check_success,
    check_whole_answers,
)
from history.reissue_host_scenario import run_reissue_host_scenario
from history.scenarios import run_ensemble_scenario, run_message_scenario, run_reissue_scenario
from history.takeover_scenario import TAKEOVER_CHECKS, TakeoverScenario
from history.user_checks import USER_CHECKS, check_limits
from history.user_scenario import VERSION_COUNT, run_user_scenario

FIRST_SEED = int(os.environ.get("METACOMM_FIRST_SEED", 0))
SEEDS = range(FIRST_SEED, FIRST_SEED + int(os.environ.get("METACOMM_SEED_COUNT", 5)))
DURATION = float(os.environ.get("METACOMM_HISTORY_SECONDS", 4))


def assert_no_violations(history, checks):
    violations = find_violations(history, checks)
    assert not violations, "\n".join(
        f"{name} ({len(messages)}): {message}"
        for name, messages in violations.items()
        for message in messages[:3]
    )


@pytest.mark.parametrize("seed", SEEDS)
def test_ensemble_history_keeps_every_promise(workspace, compile_program, seed):
    client = compile_program("history/ensemble_client.c")
    assert_no_violations(run_ensemble_scenario(workspace, client, seed, DURATION), ENSEMBLE_CHECKS)


@pytest.mark.parametrize(("seed", "duration"), [(520, 4), (834010, 6)])
def test_history_that_has_repeated_units_keeps_every_promise(workspace, compile_program, seed, duration):
    client = compile_program("history/ensemble_client.c")
    assert_no_violations(run_ensemble_scenario(workspace, client, seed, duration), ENSEMBLE_CHECKS)


@pytest.mark.parametrize("seed", SEEDS[::3])
def test_message_history_keeps_every_promise(workspace, compile_program, seed):
    client = compile_program("history/message_client.c")
    assert_no_violations(run_message_scenario(workspace, client, seed, DURATION), MESSAGE_CHECKS)


@pytest.mark.parametrize("seed", SEEDS[:2] if len(SEEDS) <= 5 else SEEDS)
def test_user_history_never_mixes_experiments(workspace, compile_program, seed):
    clients = [
        compile_program("history/user_client.c", f"-DVERSION={index + 1}") for index in range(VERSION_COUNT)
    ]
    assert_no_violations(run_user_scenario(workspace, clients, seed, DURATION), USER_CHECKS)


@pytest.mark.parametrize("seed", SEEDS[::3])
def test_reissue_history_keeps_every_promise(workspace, compile_program, seed):
    client = compile_program("history/reissue_client.c")
    assert_no_violations(run_reissue_scenario(workspace, client, seed, DURATION), REISSUE_CHECKS)


@pytest.mark.parametrize("seed", SEEDS[::3])
def test_reissue_history_with_complete_replays_has_every_answer(workspace, compile_program, seed):
    client = compile_program("history/reissue_client.c")
    history = run_reissue_scenario(workspace, client, seed, DURATION, is_stateless=False)
    # A replay appends nothing to the history, so that has no record of a restart.
    assert_no_violations(history, [check_answers, check_whole_answers, check_success])


@pytest.mark.parametrize("seed", SEEDS[::3])
def test_reissue_history_with_lost_hosts_keeps_every_promise(workspace, compile_program, seed):
    client = compile_program("history/reissue_client.c")
    assert_no_violations(run_reissue_host_scenario(workspace, client, seed), REISSUE_CHECKS)


def test_reissue_history_without_stop_tags_repeats_one_task_per_generation(workspace, compile_program):
    client = compile_program("history/reissue_client.c")
    history = run_reissue_host_scenario(workspace, client, FIRST_SEED, declares_stop_tag=False)
    checks = [check_answers, check_whole_answers, check_only_last_tasks_run_again, check_success]
    assert_no_violations(history, checks)


@pytest.mark.parametrize("seed", SEEDS[:3])
def test_takeover_history_keeps_every_promise(workspace, compile_program, seed):
    client = compile_program("history/ensemble_client.c")
    assert_no_violations(TakeoverScenario(workspace, client, seed, int(DURATION) // 2).run(), TAKEOVER_CHECKS)


@pytest.mark.parametrize("seed", [0, 1, 2], ids=["freeze", "reboot", "empty_disk"])
def test_takeover_history_whose_origin_returns_after_the_end(workspace, compile_program, seed):
    client = compile_program("history/ensemble_client.c")
    scenario = TakeoverScenario(workspace, client, seed, 1, returns_after_end=True)
    assert_no_violations(scenario.run(), TAKEOVER_CHECKS)


@pytest.mark.parametrize("seed", SEEDS[::3])
def test_no_foreign_checkpoint_reaches_a_result(workspace, compile_program, seed):
    clients = [compile_program("history/checkpoint_client.c", f"-DVERSION={version}") for version in (1, 2)]
    history = CheckpointScenario(workspace, clients, seed, DURATION).run()
    assert_no_violations(history, CHECKPOINT_CHECKS)
    assert history.select("load")


@pytest.mark.parametrize("seed", SEEDS[1::5])
def test_limits_lose_and_replace_no_result(workspace, compile_program, seed):
    clients = [
        compile_program("history/user_client.c", f"-DVERSION={index + 1}") for index in range(VERSION_COUNT)
    ]
    history = run_user_scenario(workspace, clients, seed, DURATION, has_limits=True)
    assert_no_violations(history, [*USER_CHECKS, check_limits])


@pytest.mark.parametrize("seed", SEEDS[::5])
def test_added_units_keep_their_order_and_inputs(workspace, compile_program, seed):
    client = compile_program("history/addition_client.c")
    assert_no_violations(run_addition_scenario(workspace, client, seed, DURATION), ADDITION_CHECKS)
