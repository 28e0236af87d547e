"""The promises about a Pool with stored fields, for a history of pool_scenario.py."""

from history.site_checks import check_exit_statuses


def check_each_call_has_one_result(history):
    """Every run of the script gets the same result for a call, from that call's argument."""
    results = history.group_by("index", "result")
    for index in range(history.get_last("final").call_count):
        tokens = {result.token for result in results[index]}
        if len(tokens) != 1 or any(result.used_argument != result.argument for result in results[index]):
            yield f"call {index} has the results {results[index]}"


def check_fetched_fields_belong_to_their_results(history):
    tokens = {result.index: result.token for result in history.select("result")}
    for fetch in history.select("fetch"):
        if fetch.values != [tokens[fetch.index]]:
            yield f"call {fetch.index} has the token {tokens[fetch.index]}, and the field {fetch.values}"


def check_only_erased_fields_are_lost(history):
    """All faults have ended before the last run of the script."""
    if not any(fault.keys.get("erase") for fault in history.select("fault")):
        for error in history.select("fetch_error"):
            if error.time > history.get_last("launch").time:
                yield f"the field of call {error.index} is lost: {error.message}"


POOL_CHECKS = [
    check_each_call_has_one_result,
    check_fetched_fields_belong_to_their_results,
    check_only_erased_fields_are_lost,
    check_exit_statuses,
]
