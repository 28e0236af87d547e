"""The promises about studies, summaries, stores and resources, for a history of study_scenario.py.

`final` is the state at the end of the run, and `repaired` that after `retry --lost-fields`, if needed.
A row of a stage is [status, token, input_sum].
"""

import collections

from history.site_checks import (
    check_confirmed_exclusions_last,
    check_cut_off_site_confirms_nothing,
    check_exit_statuses,
)
from history.two_site_checks import may_be_given_up

STAGE_NAMES = ["runoff", "flood", "annual"]
HOST_SIZE = {"cores": 3, "memory": 4, "gpus": 1}
GIB = 1 << 30
SELECTED_COUNT = 2
THRESHOLD = 500


def select_ends(history):
    return history.select("final", "repaired")


def group_rows_by_year(end):
    years = collections.defaultdict(list)
    for index, row in enumerate(end.rows):
        years[row["year"]].append(index)
    return list(years.values())


def check_only_provisional_rows_change(history):
    stages = history.get_last("final").stages
    for read in history.select("read"):
        if may_be_given_up(history, read):
            continue
        for index, (row, final_row) in enumerate(zip(read.rows, stages[read.stage], strict=False)):
            if row[0] in ("saved", "skipped", "failed", "blocked") and row != final_row:
                yield f"{read.host} has read {row} for row {index} of {read.stage}, which ends as {final_row}"


def check_rows_come_from_their_executions(history):
    """This includes provisional rows."""
    executions = {
        (execution["stage"], execution["row"], execution["token"], execution["input_sum"])
        for execution in select_ends(history)[-1].executions
        if execution["kind"] == "end"
    }
    reads = [(read.stage, read.rows) for read in history.select("read")]
    for stage, rows in reads + [item for end in select_ends(history) for item in end.stages.items()]:
        for index, (status, token, input_sum) in enumerate(rows):
            if (status == "saved" or token is not None) and (
                stage,
                index,
                token,
                input_sum,
            ) not in executions:
                yield f"no execution of row {index} of {stage} has given the token {token}"


def check_stages_follow_from_final_inputs(history):
    """Every row is complete, and each selection, reader and group has used the final upstream results."""
    for end in select_ends(history):
        tokens = {stage: [row[1] or 0 for row in rows] for stage, rows in end.stages.items()}
        years = group_rows_by_year(end)
        expected = {"runoff": [("saved", 0)] * len(end.rows), "flood": [("skipped", None)] * len(end.rows)}
        expected["annual"] = [("saved", sum(tokens["flood"][index] for index in year)) for year in years]
        for year in years:
            for index in sorted(year, key=lambda index: -tokens["runoff"][index])[:SELECTED_COUNT]:
                expected["flood"][index] = ("saved", tokens["runoff"][index])
        for stage, rows in end.stages.items():
            if (actual := [(status, input_sum) for status, _, input_sum in rows]) != expected[stage]:
                yield f"{stage} has the statuses and inputs {actual}, expected {expected[stage]}"


def compute_summary(grids):
    cells = [sorted(values) for values in zip(*grids, strict=True)]
    return {
        "count": [len(values) for values in cells],
        "sum": [sum(values) for values in cells],
        "maximum": [values[-1] for values in cells],
        "largest": [values[-2] for values in cells],
        "exceedance_count": [sum(value > THRESHOLD for value in values) for values in cells],
    }


def check_summaries_count_final_results_once(history):
    for end in select_ends(history):
        grids = [
            [0] * 3 if token is None else [token, token % 1000, 1] for _, token, _ in end.stages["flood"]
        ]
        maxima = [
            list(map(max, zip(*(grids[index] for index in year), strict=True)))
            for year in group_rows_by_year(end)
        ]
        for name, expected in [("events", compute_summary(grids)), ("years", compute_summary(maxima))]:
            if end.summaries[name] != expected:
                yield f"summary {name} is {end.summaries[name]}, expected {expected}"


def check_saved_execution_writes_last(history):
    for end in select_ends(history):
        for name, token in end.notes.items():
            stage, index = name.split("-")
            if (row := end.stages[stage][int(index)])[0] == "saved" and row[1] != token:
                yield f"notes/{name} has the token {token}, and the saved result {row[1]}"


def check_members_get_their_resources(history):
    end = select_ends(history)[-1]
    for execution in end.executions:
        if execution["stage"] == "flood":
            row = end.rows[execution["row"]]
            actual = (execution["cores"], execution["memory"], len(execution["gpus"]))
            if actual != (row["cores"], row["memory"] * GIB, row["gpus"]):
                yield f"{execution} does not have the resources of {row}"


def check_hosts_are_not_oversubscribed(history):
    """An execution that was killed has no `end`, and counts only at its start."""
    executions = select_ends(history)[-1].executions
    ended = {(execution["pid"], execution["token"]) for execution in executions if execution["kind"] == "end"}
    running = collections.defaultdict(dict)
    for execution in executions:
        key, members = (execution["pid"], execution["token"]), running[execution["host"]]
        if execution["kind"] == "start":
            members[key] = execution
            reserving = [member for member in members.values() if member["stage"] == "flood"]
            gpus = [gpu for member in reserving for gpu in member["gpus"]]
            if (
                sum(member["cores"] for member in members.values()) > HOST_SIZE["cores"]
                or sum(member["memory"] for member in reserving) > HOST_SIZE["memory"] * GIB
                or len(gpus) > len(set(gpus))
            ):
                yield f"{execution['host']} has run {list(members.values())} at once"
        if execution["kind"] == "end" or key not in ended:
            del members[key]


def count_missing_originals(end):
    """Compares the files in the stores with the results, without metacomm's readers."""
    expected_tokens = collections.Counter(token for _, token, _ in end.stages["annual"] if token is not None)
    return (expected_tokens - collections.Counter(end.original_tokens)).total()


def check_stored_fields_are_exact_or_lost(history):
    """Only an erased disk loses a field with store=site, and `retry --lost-fields` replaces it."""
    has_erased = any(fault.keys.get("erase") for fault in history.select("fault"))
    for end in select_ends(history):
        if (missing_count := count_missing_originals(end)) and not (has_erased and end.kind == "final"):
            yield f"the stores lack {missing_count} fields"
        if end.stored_tokens is None and missing_count:
            continue
        if end.stored_tokens != (expected := [token for _, token, _ in end.stages["annual"]]):
            yield f"the stored fields have the tokens {end.stored_tokens}, expected {expected}"


def check_temporary_fields_are_deleted(history):
    """Only annual.depth has store=site."""
    for end in select_ends(history):
        if len(end.blobs) > len(end.stages["annual"]):
            yield f"the stores have {len(end.blobs)} files for {len(end.stages['annual'])} stored fields"


def check_study_exit_statuses(history):
    """Status 1 is right only for full stores, or with the exact number of the fields that the stores lack."""
    yield from check_exit_statuses(history)
    missing_count = 0  # At the next end of the job, if no other exit precedes that.
    for event in reversed(history.events):
        if event.kind in ("final", "repaired"):
            missing_count = count_missing_originals(event)
        elif event.kind == "exit":
            names_loss = missing_count > 0 and f": {missing_count} members have lost a field" in event.output
            if event.exit_status == 1 and "store_size" not in event.output and not names_loss:
                yield f"status 1 with {missing_count} missing fields: {event.output}"
            if (
                event.exit_status == 0
                and missing_count
                and "stored fields are unconfirmed" not in event.output
            ):
                yield f"`metacomm run` has exited with 0, although {missing_count} fields are missing"
            missing_count = 0


STUDY_RESULT_CHECKS = [
    check_only_provisional_rows_change,
    check_rows_come_from_their_executions,
    check_stages_follow_from_final_inputs,
    check_summaries_count_final_results_once,
    check_saved_execution_writes_last,
    check_members_get_their_resources,
    check_hosts_are_not_oversubscribed,
    check_stored_fields_are_exact_or_lost,
    check_temporary_fields_are_deleted,
    check_study_exit_statuses,
]
STUDY_CHECKS = [
    *STUDY_RESULT_CHECKS,
    check_confirmed_exclusions_last,
    check_cut_off_site_confirms_nothing,
]
