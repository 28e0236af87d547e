"""The promises about edits, retries and reuse. A run lasts from a `creation` event to the next one."""

import itertools

from history.user_scenario import PARTS


def split_runs(history, *kinds):
    """Yields each run's creation time and its events of these kinds."""
    creation_times = [event.time for event in history.select("creation")]
    for begin, end in itertools.pairwise([*creation_times, float("inf")]):
        yield begin, [event for event in history.select(*kinds) if begin <= event.time < end]


def check_one_experiment_per_revision(history):
    """A revision has the experiment of the run's first launch, or of one with --accept-changes."""
    for _, events in split_runs(history, "launch", "export"):
        launches = [event for event in events if event.kind == "launch"]
        allowed = [
            launch.experiment for launch in launches if launch is launches[0] or launch.accepts_changes
        ]
        experiments = {}
        for result in (result for event in events if event.kind == "export" for result in event.results):
            experiment = {part: result[part] for part in PARTS}
            if (
                experiments.setdefault(result["revision"], experiment) != experiment
                or experiment not in allowed
            ):
                yield f"{result} is not of revision {experiments[result['revision']]}, or not among {allowed}"


def check_no_result_of_an_earlier_run(history):
    for creation_time, exports in split_runs(history, "export"):
        for result in (result for export in exports for result in export.results):
            if result["start_time"] < creation_time:
                yield f"{result} is older than its output directory, of {creation_time}"


def check_retries(history):
    """A retried unit ends with a result from after the request, and no other result ever changes."""
    for _, events in split_runs(history, "export", "retry"):
        known_results, retry_times = {}, {}
        for event in events:
            if event.kind == "retry":
                retry_times |= dict.fromkeys(event.possible_units, event.time)
                continue
            for result in event.results:
                unit = result["unit_id"]
                if known_results.setdefault(unit, result) != result and unit not in retry_times:
                    yield f"{known_results[unit]} became {result} without a retry"
    _, events = list(split_runs(history, "retry"))[-1]
    final_results = {result["unit_id"]: result for result in history.get_last("export").results}
    for retry in events:
        for unit in retry.units:
            if unit in final_results and final_results[unit]["start_time"] < retry.time:
                yield f"{final_results[unit]} is older than the retry at {retry.time}"


def check_handled_outcomes(history):
    """A master process handles a unit at most once, and the last one handles exactly the final results."""
    masters = history.group_by("process", "outcome")
    for process, outcomes in masters.items():
        if len({outcome.unit for outcome in outcomes}) != len(outcomes):
            yield f"master {process} handled a unit twice"
    if masters:
        handled = {
            outcome.unit: outcome.start_time for outcome in masters[history.get_last("outcome").process]
        }
        if handled != {
            result["unit_id"]: result["start_time"] for result in history.get_last("export").results
        }:
            yield "the last master handled other results than those of the export"


def check_exit_statuses(history):
    """A second launcher is refused. The last launch completes the job."""
    for event in history.select("second_run"):
        if event.exit_status != 2:
            yield f"{event} was not refused"
    result_count = len(history.get_last("export").results)
    job_exit = history.get_last("exit")
    if (
        job_exit.exit_status
        or history.get_last("verify").exit_status
        or result_count != history.get_last("scenario").unit_count
    ):
        yield f"{result_count} results, and exit status {job_exit.exit_status}:\n{job_exit.output}"


def check_limits(history):
    for event in history.select("limit"):
        if event.results and event.results[-1]["unit_id"] >= event.unit_count:
            yield f"the export under a limit of {event.unit_count} has {event.results[-1]}"


USER_CHECKS = [
    check_one_experiment_per_revision,
    check_no_result_of_an_earlier_run,
    check_retries,
    check_handled_outcomes,
    check_exit_statuses,
]
