"""Each check of the user's history must detect a history that was doctored to break its promise."""

from history import user_checks
from history.record import History, assert_doctored_histories_are_detected, record_event
from history.user_scenario import PARTS

EXPERIMENT = dict.fromkeys(PARTS, 1)


def make_history(directory):
    """A run of two units, of which the second is retried. Each event's time is its index."""

    def make_results(*start_times):
        return [
            {"unit_id": unit, "revision": 1, "start_time": start_time} | EXPERIMENT
            for unit, start_time in enumerate(start_times)
        ]

    events = [
        ("creation", {}),
        ("scenario", {"unit_count": 2}),
        ("launch", {"experiment": EXPERIMENT, "accepts_changes": False}),
        ("second_run", {"exit_status": 2}),
        ("export", {"results": make_results(3, 3)}),
        ("retry", {"units": [1], "possible_units": [1]}),
        ("outcome", {"unit": 0, "start_time": 3}),
        ("outcome", {"unit": 1, "start_time": 6}),
        ("exit", {"exit_status": 0, "output": ""}),
        ("export", {"results": make_results(3, 6)}),
        ("verify", {"exit_status": 0}),
    ]
    for index, (kind, members) in enumerate(events):
        record_event(directory, kind, time=index, **members)
    return History(directory)


def change_final_result(unit, **members):
    def change_result(history):
        history.get_last("export").results[unit] |= members

    return change_result


def handle_unit_twice(history):
    history.events.append(history.get_last("outcome"))


def omit_outcome(history):
    history.events.remove(history.get_last("outcome"))


def accept_second_run(history):
    history.get_last("second_run").exit_status = 0


def lose_result(history):
    history.get_last("export").results.pop()


CASES = [
    (change_final_result(1, version=2), user_checks.check_one_experiment_per_revision),
    (change_final_result(1, version=2, revision=2), user_checks.check_one_experiment_per_revision),
    (change_final_result(0, start_time=-1), user_checks.check_no_result_of_an_earlier_run),
    (change_final_result(0, start_time=6), user_checks.check_retries),
    (change_final_result(1, start_time=3), user_checks.check_retries),
    (handle_unit_twice, user_checks.check_handled_outcomes),
    (omit_outcome, user_checks.check_handled_outcomes),
    (accept_second_run, user_checks.check_exit_statuses),
    (lose_result, user_checks.check_exit_statuses),
]


def test_every_check_detects_a_doctored_history(tmp_path):
    assert_doctored_histories_are_detected(make_history(tmp_path), user_checks.USER_CHECKS, CASES)
