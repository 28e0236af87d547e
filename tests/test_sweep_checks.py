"""Each check of the sweep, of additions and of checkpoints must detect a doctored history."""

import copy

from history import addition_scenario, checkpoint_scenario, pool_checks, study_checks, two_site_checks
from history.record import History, assert_doctored_histories_are_detected, record_event

TOKENS = {"runoff": [11, 12, 13, 14, 15], "flood": [None, 600, 1700, 800, 90], "annual": [31, 32]}
INPUT_SUMS = {"runoff": [0] * 5, "flood": [None, 12, 13, 14, 15], "annual": [2300, 890]}
SUMMARIES = {
    "events": [[5, 5, 5], [3190, 2190, 4], [1700, 800, 1], [800, 700, 1], [3, 3, 0]],
    "years": [[2, 2, 2], [2500, 1500, 2], [1700, 800, 1], [800, 700, 1], [2, 2, 0]],
}


def make_history(directory, events):
    """Each event's time is its index."""
    for index, (kind, members) in enumerate(events):
        record_event(directory, kind, time=index, **members)
    return History(directory)


def make_study_history(directory):
    """Five rows in two years, of which one has a provisional result that is replaced."""
    stages = {
        stage: [
            ["saved" if pair[0] else "skipped", *pair] for pair in zip(tokens, INPUT_SUMS[stage], strict=True)
        ]
        for stage, tokens in TOKENS.items()
    }
    results = [(stage, index, *row[1:]) for stage, rows in stages.items() for index, row in enumerate(rows)]
    executions = [
        {"kind": kind, "stage": stage, "row": row, "token": token, "input_sum": input_sum}
        | {"pid": token, "host": "a", "cores": 1, "memory": study_checks.GIB, "gpus": ["0"]}
        for stage, row, token, input_sum in [("runoff", 0, 10, 0), *results]
        for kind in ("start", "end")
        if token
    ]
    names = ["count", "sum", "maximum", "largest", "exceedance_count"]
    final = {
        "rows": [{"year": year, "cores": 1, "memory": 1, "gpus": 1} for year in (0, 0, 0, 1, 1)],
        "stages": stages,
        "summaries": {name: dict(zip(names, values, strict=True)) for name, values in SUMMARIES.items()},
        "executions": executions,
        "notes": {"runoff-0": 11},
        "blobs": ["first", "second"],
        "original_tokens": list(TOKENS["annual"]),
        "stored_tokens": TOKENS["annual"],
    }
    reader = {"host": "a", "site": "home", "start_time": 0}
    events = [
        ("read", reader | {"stage": "runoff", "rows": [["provisional", 10, 0], ["saved", 12, 0]]}),
        ("exit", {"exit_status": 0, "allowed_statuses": [0, 1], "output": ""}),
        ("final", final),
    ]
    return make_history(directory, events)


def set_value(kind, name, *keys, value):
    """Returns a function that assigns event.name[key]... in the last event of `kind`."""

    def doctor_history(history):
        container, (*path, last_key) = vars(history.get_last(kind)), [name, *keys]
        for key in path:
            container = container[key]
        container[last_key] = value

    return doctor_history


def overlap_members(**members):
    def start_second_member(history):
        executions = history.get_last("final").executions
        index = next(index for index, execution in enumerate(executions) if execution["stage"] == "flood")
        executions.insert(index + 1, copy.copy(executions[index]) | {"pid": 1, "gpus": []} | members)

    return start_second_member


def report_false_loss(history):
    vars(history.get_last("exit")).update(exit_status=1, output="metacomm: 1 members have lost a field")


def test_every_check_detects_a_doctored_study(tmp_path):
    doctors = {
        study_checks.check_only_provisional_rows_change: [
            set_value("read", "rows", 0, 0, value="saved"),
            set_value("read", "rows", 1, value=["skipped", None, None]),
        ],
        study_checks.check_rows_come_from_their_executions: [set_value("read", "rows", 0, 1, value=12)],
        study_checks.check_stages_follow_from_final_inputs: [
            set_value("final", "stages", "flood", 1, 2, value=10),
            set_value("final", "stages", "runoff", 0, 1, value=99),
            set_value("final", "stages", "annual", 0, 2, value=600),
            set_value("final", "stages", "runoff", 0, 0, value="provisional"),
        ],
        study_checks.check_summaries_count_final_results_once: [
            set_value("final", "summaries", "events", "sum", 0, value=3190 + 600),
            set_value("final", "summaries", "years", "largest", 0, value=600),
        ],
        study_checks.check_saved_execution_writes_last: [set_value("final", "notes", "runoff-0", value=10)],
        study_checks.check_members_get_their_resources: [set_value("final", "rows", 1, "cores", value=2)],
        study_checks.check_hosts_are_not_oversubscribed: [
            overlap_members(cores=3),
            overlap_members(memory=4 * study_checks.GIB),
            overlap_members(gpus=["0"]),
        ],
        study_checks.check_stored_fields_are_exact_or_lost: [
            set_value("final", "stored_tokens", 0, value=32),
            set_value("final", "stored_tokens", value=None),
        ],
        study_checks.check_temporary_fields_are_deleted: [set_value("final", "blobs", value=["a", "b", "c"])],
        study_checks.check_study_exit_statuses: [
            set_value("exit", "exit_status", value=1),
            report_false_loss,
            set_value("final", "original_tokens", 0, value=0),
        ],
    }
    cases = [(doctor, check) for check, functions in doctors.items() for doctor in functions]
    history = make_study_history(tmp_path)
    assert_doctored_histories_are_detected(history, study_checks.STUDY_RESULT_CHECKS, cases)


def test_every_check_detects_a_doctored_takeover(tmp_path):
    results = {"0": "0 input0 second"}
    events = [
        ("needless_takeover", {"exit_status": 2, "output": ""}),
        ("read", {"host": "a", "site": "home", "start_time": 1, "results": {"0": "0 input0 first"}}),
        ("rejoin", {"site": "home", "given_up": [["0", "0 input0 first"]]}),
        ("exit", {"exit_status": 0, "allowed_statuses": [0], "output": ""}),
        ("final", {"row_count": 1, "results": results, "executions": list(results.values())}),
    ]
    cases = [
        (set_value("rejoin", "given_up", value=[]), two_site_checks.check_only_listed_results_are_given_up),
        (set_value("read", "site", value="legacy"), two_site_checks.check_only_listed_results_are_given_up),
        (set_value("read", "start_time", value=3), two_site_checks.check_only_listed_results_are_given_up),
        (
            set_value("needless_takeover", "exit_status", value=0),
            two_site_checks.check_live_master_is_not_replaced,
        ),
        (set_value("final", "row_count", value=2), two_site_checks.check_every_row_has_a_result_of_its_own),
        (set_value("exit", "exit_status", value=2), two_site_checks.check_exit_statuses),
    ]
    history = make_history(tmp_path, events)
    assert_doctored_histories_are_detected(history, two_site_checks.TWO_SITE_CHECKS, cases)


def test_every_check_detects_a_doctored_pool(tmp_path):
    result = {"index": 0, "token": 7, "argument": 1, "used_argument": 1}
    events = [
        ("result", result),
        ("fetch_error", {"index": 0, "message": "the site is cut off"}),
        ("launch", {}),
        ("result", result),
        ("fetch", {"index": 0, "values": [7]}),
        ("exit", {"exit_status": 0, "allowed_statuses": [0], "output": ""}),
        ("final", {"call_count": 1}),
    ]
    cases = [
        (set_value("result", "token", value=8), pool_checks.check_each_call_has_one_result),
        (set_value("result", "used_argument", value=2), pool_checks.check_each_call_has_one_result),
        (set_value("final", "call_count", value=2), pool_checks.check_each_call_has_one_result),
        (
            set_value("fetch", "values", value=[7, 8]),
            pool_checks.check_fetched_fields_belong_to_their_results,
        ),
        (set_value("fetch_error", "time", value=3), pool_checks.check_only_erased_fields_are_lost),
        (set_value("exit", "exit_status", value=1), pool_checks.check_exit_statuses),
    ]
    assert_doctored_histories_are_detected(make_history(tmp_path, events), pool_checks.POOL_CHECKS, cases)


def test_every_check_detects_doctored_additions(tmp_path):
    outcomes = [("outcome", {"unit": unit, "execution": 10 + unit, "has_own_input": True}) for unit in (0, 1)]
    rows = [{"unit_id": unit, "execution_id": 10 + unit} for unit in (0, 1)]
    history = make_history(
        tmp_path, [*outcomes * 2, ("revision", {"unit_count": 2}), ("export", {"rows": rows})]
    )
    for outcome in history.select("outcome")[:2]:
        outcome.process = "earlier"

    def skip_outcome(history):
        del history.events[0]

    def replace_outcome(history):
        history.events[1].execution = 5

    cases = [
        (set_value("outcome", "has_own_input", value=False), addition_scenario.check_own_inputs),
        (skip_outcome, addition_scenario.check_one_order),
        (replace_outcome, addition_scenario.check_discarded_outcomes),
        (set_value("export", "rows", 1, "execution_id", value=5), addition_scenario.check_final_results),
    ]
    assert_doctored_histories_are_detected(history, addition_scenario.ADDITION_CHECKS, cases)


def test_every_check_detects_doctored_checkpoints(tmp_path):
    digest = checkpoint_scenario.STEP_COUNT * sum(range(checkpoint_scenario.CELL_COUNT))
    row = {"unit_id": 0, "unit": 0, "version": 1, "digest": digest, "restart_count": 1, "restarts": 1}
    attempt = {"unit": 0, "origin_time": 2e9}
    events = [
        ("retry_start", {"units": [0]}),
        ("retry", {"exit_status": 0}),
        ("start", attempt),
        ("load", attempt | {"version": 1, "state_unit": 0, "state_version": 1}),
        ("export", {"rows": [row | attempt], "unit_count": 1}),
    ]
    cases = [
        (set_value("load", "state_version", value=2), checkpoint_scenario.check_loaded_states),
        (set_value("export", "rows", 0, "digest", value=0), checkpoint_scenario.check_exact_results),
        (set_value("retry_start", "time", value=3), checkpoint_scenario.check_generations),
    ]
    history = make_history(tmp_path, events)
    assert_doctored_histories_are_detected(history, checkpoint_scenario.CHECKPOINT_CHECKS, cases)
