"""The promises of docs/site-outages.md and docs/site-downtime.md, for a history of site_scenario.py."""

import math


def check_read_results_are_final(history):
    """No two executions have the same result, so this also fails if two masters have saved a row."""
    results = history.get_last("final").results
    for read in history.select("read"):
        for row, result in read.results.items():
            if results.get(row) != result:
                yield f"{read.host} has read {result!r} for row {row}, which ends as {results.get(row)!r}"


def check_every_row_has_a_result_of_its_own(history):
    final = history.get_last("final")
    executions = set(final.executions)
    if len(final.results) != final.row_count:
        yield f"the output directory has {len(final.results)} of {final.row_count} results"
    for row, result in final.results.items():
        if result not in executions or result.split()[:2] != [row, f"input{row}"]:
            yield f"no execution of row {row} has given {result!r}"


def check_confirmed_exclusions_last(history):
    final = history.get_last("final")
    for command in history.select("command"):
        if not command.arguments[-1].startswith("unused") or command.exit_status != 0:
            continue
        if command.arguments[1] not in final.excluded_hosts:
            yield f"the exclusion of {command.arguments[1]}, which {command.host} has confirmed, is lost"


def check_cut_off_site_confirms_nothing(history):
    heal_times = {event.name: event.time for event in history.select("fault_end")}
    for fault in history.select("fault"):
        if fault.keys.get("action") != "cut" or "peer" in fault.keys:
            continue
        for command in history.select("command"):
            is_within_cut = fault.time < command.start_time and command.time < heal_times.get(
                fault.name, math.inf
            )
            is_confirmed = command.arguments[0] == "exclude" and command.exit_status == 0
            if is_within_cut and is_confirmed and command.site == fault.keys["site"] and command.is_job_live:
                yield f"{command.host} has confirmed {command.arguments} during {fault.name}"


def check_exit_statuses(history):
    for event in history.select("exit"):
        if event.exit_status not in event.allowed_statuses:
            yield f"`metacomm run` has exited with {event.exit_status}: {event.output}"


SITE_CHECKS = [
    check_read_results_are_final,
    check_every_row_has_a_result_of_its_own,
    check_confirmed_exclusions_last,
    check_cut_off_site_confirms_nothing,
    check_exit_statuses,
]
