"""Each check of the history checker must detect a real history that was doctored to break its promise."""

import pytest
from history import ensemble_checks, message_checks, reissue_checks
from history.ensemble_checks import CONVERSION, SUCCESS, UNIT_FAILED, get_final_reads
from history.record import assert_doctored_histories_are_detected
from history.scenarios import run_ensemble_scenario, run_message_scenario, run_reissue_scenario
from history.takeover_scenario import check_no_replacement
from history.value_model import can_hold


def find_event(history, kind, **members):
    return next(event for event in history.select(kind) if members.items() <= vars(event).items())


def add_copy(history, event, **members):
    history.events.append(type(event)(**(vars(event) | members)))
    history.events.sort(key=lambda event: event.time)


def find_saved_read(history):
    return get_final_reads(history)[find_event(history, "outcome", status=SUCCESS).unit]


def lose_acknowledged_result(history):
    history.events.remove(find_saved_read(history))


def replace_result_by_duplicate(history):
    read = find_saved_read(history)
    add_copy(history, find_event(history, "end", execution=read.execution), execution=1)
    read.execution = 1


def handle_unit_twice(history):
    add_copy(history, find_event(history, "outcome"))


def report_wrong_exit_status(history):
    history.get_last("exit").exit_status ^= 1


def save_result_of_other_unit(history):
    find_saved_read(history).unit += 1


def quiet_signalling_nan_in_input(history):
    start = next(start for start in history.select("start") if start.values["single"] == 0x7F800001)
    start.values["single"] |= 0x00400000


def refuse_exact_result(history):
    find_event(history, "outcome", status=SUCCESS).status = CONVERSION


def deliver_wide_input_to_narrow_site(history):
    start = next(start for start in history.select("start") if start.site in ("ppc32", "arm32", "i686"))
    start.values["integers"][2] = 2**31


def fail_valid_unit(history):
    find_saved_read(history).status = UNIT_FAILED


def repeat_last_attempt(history, **members):
    unit = find_event(history, "input", is_poison=1).unit
    add_copy(history, history.group_by("unit", "crash", "error")[unit][-1], **members)
    history.events = [event for event in history.events if event.kind != "fault"]


def repeat_last_attempt_at_other_site_without_lease(history):
    repeat_last_attempt(history, site="other")
    inputs = history.group_by("unit", "input")[find_event(history, "input", is_poison=1).unit]
    history.events = [event for event in history.events if event not in inputs[1:]]


def remove_failed_attempts(history):
    history.events = [event for event in history.events if event.kind not in ("crash", "error")]


def issue_saved_unit_after_restart(history):
    """Returns the call that follows the audit. Every unit that has failed has had its outcome for long."""
    event = find_event(history, "input", unit=find_event(history, "outcome").unit)
    time = history.events[-1].time + 2 * ensemble_checks.SETTLING_SECONDS
    for delay in (1, 2):
        add_copy(history, event, process="next", time=time + delay)
    return history.group_by("process", "input")["next"][-1]


def issue_canary(history):
    remove_failed_attempts(history)
    call = issue_saved_unit_after_restart(history)
    add_copy(history, history.events[0], kind="error", unit=10**6)
    assert not list(ensemble_checks.check_resumption(history))
    return call


def issue_two_canaries_after_one_failure(history):
    add_copy(history, issue_canary(history))


def run_canary_on_healthy_worker(history):
    call = issue_canary(history)
    end = find_event(history, "end", execution=find_saved_read(history).execution)
    add_copy(history, end, process="worker", time=call.time + 1)
    add_copy(history, end, process="worker", kind="start", unit=call.unit, time=call.time + 2)


def skip_audit(history):
    event = find_event(history, "input")
    add_copy(history, event, process="next", unit=10**6, time=history.events[-1].time + 1)


def issue_saved_unit_once_among_new_ones(history):
    first, second = (find_event(history, "input", unit=event.unit) for event in history.select("outcome")[:2])
    time = history.events[-1].time
    for index, unit in enumerate([first.unit, 10**6, second.unit]):
        add_copy(history, first, process="next", unit=unit, time=time + (index + 1) / 1000)


def delay_reissue(history):
    start = find_event(history, "start", unit=find_saved_read(history).unit)
    fault = {"kind": "fault", "action": "kill", "role": "worker", "time": -99, "end_time": -99}
    add_copy(history, start, **fault)
    add_copy(history, start, time=-100, execution=1)
    start.time = history.events[-1].time
    history.events.remove(find_event(history, "end", execution=start.execution))


def declare_healthy_rank_dead(history):
    history.events = [event for event in history.events if event.kind != "fault"]
    add_copy(history, find_event(history, "start"), kind="verdict", rank=1)


def count_too_many_deaths(history):
    history.get_last("exit").status["worker_death_count"] += len(history.select("fault", "crash")) + 1


def recompute_delivered_result(history):
    end = next(end for end in history.select("end") if can_hold(end.site, end.values))
    history.events = [event for event in history.events if event.kind not in ("fault", "crash")]
    add_copy(history, find_event(history, "start", execution=end.execution), time=end.time + 60)


def drop_message(history):
    history.events.remove(find_event(history, "receive"))


def repeat_message(history):
    add_copy(history, find_event(history, "receive"))


def swap_messages(history):
    first, second = [event for event in history.select("receive") if (event.rank, event.peer) == (0, 9)][:2]
    first.tag, second.tag = second.tag, first.tag


def change_message_element(history):
    find_event(history, "receive", status="success").digest ^= 1


def truncate_wide_message(history):
    find_event(history, "receive", status="refused").status = "success"


def write_buffer_of_refused_message(history):
    find_event(history, "receive", status="refused").changed_count = 1


def report_live_rank_as_failed(history):
    add_copy(history, find_event(history, "send"), kind="peer_error", status="peer_failed")


def repeat_answer(history):
    add_copy(history, find_event(history, "answer"))


def answer_from_old_generation(history):
    history.select("answer")[-1].generation -= 1


def mix_two_executions(history):
    find_event(history, "answer").part_pids[1] += 1


def repeat_answered_task(history):
    add_copy(history, find_event(history, "rank_start"), process="late", time=history.events[-1].time + 60)
    add_copy(history, find_event(history, "execution"), process="late")


def omit_restart(history):
    time = history.events[0].time - 60
    add_copy(
        history,
        history.events[0],
        kind="fault",
        action="kill",
        role="worker",
        rank=1,
        time=time,
        end_time=time,
    )


ENSEMBLE_CASES = [
    (lose_acknowledged_result, ensemble_checks.check_durability),
    (lose_acknowledged_result, ensemble_checks.check_completion),
    (replace_result_by_duplicate, ensemble_checks.check_durability),
    (lose_acknowledged_result, check_no_replacement),
    (replace_result_by_duplicate, check_no_replacement),
    (handle_unit_twice, ensemble_checks.check_single_outcome),
    (report_wrong_exit_status, ensemble_checks.check_completion),
    (save_result_of_other_unit, ensemble_checks.check_exact_values),
    (quiet_signalling_nan_in_input, ensemble_checks.check_exact_values),
    (refuse_exact_result, ensemble_checks.check_refusals),
    (deliver_wide_input_to_narrow_site, ensemble_checks.check_refusals),
    (fail_valid_unit, ensemble_checks.check_failures),
    (repeat_last_attempt, ensemble_checks.check_failures),
    (repeat_last_attempt_at_other_site_without_lease, ensemble_checks.check_failures),
    (issue_saved_unit_after_restart, ensemble_checks.check_resumption),
    (issue_two_canaries_after_one_failure, ensemble_checks.check_resumption),
    (run_canary_on_healthy_worker, ensemble_checks.check_resumption),
    (skip_audit, ensemble_checks.check_resumption),
    (issue_saved_unit_once_among_new_ones, ensemble_checks.check_resumption),
    (delay_reissue, ensemble_checks.check_reissue_bound),
    (declare_healthy_rank_dead, ensemble_checks.check_no_false_deaths),
    (count_too_many_deaths, ensemble_checks.check_no_false_deaths),
    (recompute_delivered_result, ensemble_checks.check_no_lost_work),
]
MESSAGE_CASES = [
    (drop_message, message_checks.check_order),
    (repeat_message, message_checks.check_order),
    (swap_messages, message_checks.check_order),
    (change_message_element, message_checks.check_exact_values),
    (truncate_wide_message, message_checks.check_refusals),
    (write_buffer_of_refused_message, message_checks.check_refusals),
    (report_live_rank_as_failed, message_checks.check_deaths),
]
REISSUE_CASES = [
    (repeat_answer, reissue_checks.check_answers),
    (answer_from_old_generation, reissue_checks.check_answers),
    (mix_two_executions, reissue_checks.check_whole_answers),
    (repeat_answered_task, reissue_checks.check_no_answered_task_runs_again),
    (omit_restart, reissue_checks.check_restart_bound),
    (report_wrong_exit_status, reissue_checks.check_success),
]


@pytest.mark.parametrize(
    ("source", "run_scenario", "seed", "checks", "cases"),
    [
        (
            "ensemble_client.c",
            run_ensemble_scenario,
            6,
            [*ensemble_checks.ENSEMBLE_CHECKS, check_no_replacement],
            ENSEMBLE_CASES,
        ),
        ("message_client.c", run_message_scenario, 6, message_checks.MESSAGE_CHECKS, MESSAGE_CASES),
        ("reissue_client.c", run_reissue_scenario, 6, reissue_checks.REISSUE_CHECKS, REISSUE_CASES),
    ],
    ids=["ensemble", "messages", "reissue"],
)
def test_every_check_detects_a_doctored_history(
    workspace, compile_program, source, run_scenario, seed, checks, cases
):
    history = run_scenario(workspace, compile_program(f"history/{source}"), seed, 1)
    assert_doctored_histories_are_detected(history, checks, cases)


@pytest.mark.parametrize(
    ("extended", "holders"),
    [
        ("0xcp-3", {"x86_64", "ppc32", "arm32"}),
        ("0x8.000000000000001p-3", {"x86_64", "ppc32"}),
        ("0x8p+1021", {"x86_64"}),
        ("0x8p-1078", {"x86_64"}),
    ],
)
def test_value_model_knows_the_long_double_formats(extended, holders):
    values = {"integers": [-(2**31)], "natural": 2**32 - 1, "extended": extended}
    assert {name for name in ("x86_64", "ppc32", "arm32") if can_hold(name, values)} == holders
