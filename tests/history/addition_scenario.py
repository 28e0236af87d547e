"""An asynchronous optimizer under lost hosts, retries, and revisions that change its number of units."""

import random

from simulated_hosts import HOSTS, ORIGIN, SimulatedHosts

from history.record import History, record_event

CONCURRENT_COUNT = 12
UNITS_PER_SECOND = 200


def run_addition_scenario(workspace, client, seed, duration):
    generator, directory = random.Random(seed), workspace.directory / "history"
    directory.mkdir()
    unit_count = int(duration * UNITS_PER_SECOND)
    hosts = SimulatedHosts(workspace, "ssh", [client, unit_count, CONCURRENT_COUNT])
    witness = HOSTS[-1]

    def wait_for_progress():
        saved_count = hosts.wait_for_status(witness, bool)["saved_count"]
        return hosts.wait_for_status(
            witness, lambda status: status["saved_count"] > min(saved_count + 20, unit_count - 2)
        )

    def retry_unit(host, status):
        unit_id = status["saved_count"] - generator.randint(1, 8)
        record_event(directory, "discard", first_unit=unit_id)
        workspace.run_metacomm("retry", hosts.get_output_directory(host), "--units", unit_id, "--yes")
        record_event(directory, "discarded", first_unit=unit_id)

    hold_path = workspace.write_file("hold", "")
    hosts.start()
    hosts.wait_for_takeover_availability(ORIGIN)
    retry_unit(ORIGIN, wait_for_progress())
    wait_for_progress()
    hosts.kill_host(ORIGIN, loses_disk=True)
    hosts.wait_for_takeover_availability(witness, [ORIGIN])
    retry_unit(witness, wait_for_progress())
    hosts.get_disk(ORIGIN).mkdir()
    hosts.start_command(ORIGIN)
    hosts.wait_for_following_origin(witness)
    hold_path.unlink()
    hosts.get_job(ORIGIN).wait_for_exit(timeout=300)
    hosts.options = ["--accept-changes"]
    for change in generator.sample([-50, 80], 2):
        hosts.program[1] += change
        record_event(directory, "revision", unit_count=hosts.program[1])
        hosts.start().wait_for_exit()
        record_event(directory, "discarded", first_unit=hosts.program[1])
    record_event(directory, "export", rows=hosts.get_job(ORIGIN).export_rows())
    return History(directory)


def list_final_outcomes(history):
    """Returns the units and executions that the last master has handled, in its order."""
    outcomes = history.group_by("process", "outcome")[history.get_last("outcome").process]
    return [(outcome.unit, outcome.execution) for outcome in outcomes]


def check_own_inputs(history):
    for outcome in history.select("outcome"):
        if not outcome.has_own_input:
            yield f"{outcome} was computed from another input than the program makes"


def check_one_order(history):
    """Apart from discarded outcomes, each master has handled a prefix of the last one's order."""
    final_outcomes = list_final_outcomes(history)
    kept_outcomes = set(final_outcomes)
    for process, events in history.group_by("process", "outcome").items():
        outcomes = [
            (event.unit, event.execution)
            for event in events
            if (event.unit, event.execution) in kept_outcomes
        ]
        if outcomes != final_outcomes[: len(outcomes)]:
            yield f"master {process} has handled another order than the last master"


def check_discarded_outcomes(history):
    """A retry discards its unit and all later ones, a revision those that it lacks, and nothing else any."""
    executions = dict(list_final_outcomes(history))
    for time, first_unit in [(event.time, event.first_unit) for event in history.select("discard")]:
        if old_units := [unit for unit in executions if unit >= first_unit and executions[unit] < time * 1e9]:
            yield f"units {old_units} are older than the retry of unit {first_unit}"
    # Each of these is recorded once it has taken effect.
    cuts = [(event.time, event.first_unit) for event in history.select("discarded")]
    for outcome in history.select("outcome"):
        is_discarded = any(outcome.unit >= unit and outcome.execution < time * 1e9 for time, unit in cuts)
        if executions.get(outcome.unit) != outcome.execution and not is_discarded:
            yield f"{outcome} was replaced or lost"


def check_final_results(history):
    exported = [(int(row["unit_id"]), int(row["execution_id"])) for row in history.get_last("export").rows]
    if (
        exported != sorted(list_final_outcomes(history))
        or len(exported) != history.get_last("revision").unit_count
    ):
        yield f"the {len(exported)} exported results are not those that the last master has handled"


ADDITION_CHECKS = [check_own_inputs, check_one_order, check_discarded_outcomes, check_final_results]
