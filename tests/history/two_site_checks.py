"""The promises about `metacomm takeover`, for a history of two_site_scenario.py."""

from history.site_checks import check_every_row_has_a_result_of_its_own, check_exit_statuses


def may_be_given_up(history, read):
    """A takeover keeps what its own site has, so only the results of the site that rejoins may change."""
    return any(event.site == read.site and read.start_time < event.time for event in history.select("rejoin"))


def check_only_listed_results_are_given_up(history):
    results = history.get_last("final").results
    given_up = {tuple(pair) for event in history.select("rejoin") for pair in event.given_up}
    for read in history.select("read"):
        for row, result in read.results.items():
            if results.get(row) != result and not (
                may_be_given_up(history, read) and (row, result) in given_up
            ):
                yield f"{read.host} has read {result!r} for row {row}, which ends as {results.get(row)!r}"


def check_live_master_is_not_replaced(history):
    for event in history.select("needless_takeover"):
        if event.exit_status == 0:
            yield f"`metacomm takeover` has succeeded without an outage: {event.output}"


TWO_SITE_CHECKS = [
    check_only_listed_results_are_given_up,
    check_live_master_is_not_replaced,
    check_every_row_has_a_result_of_its_own,
    check_exit_statuses,
]
