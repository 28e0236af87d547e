"""The promises about ensembles. Each check yields one message for each violation in a history.

An `outcome` event is a call of handle_result, and so an acknowledgement. A `read` event is a result of
mc_read_result. An execution has a `start` event and, unless it is interrupted, an `end`, `crash` or `error`.
"""

import itertools
import math

from history.value_model import can_hold

SUCCESS, UNIT_FAILED, CONVERSION = 0, 1, 4
# How long a result or a release may take to cross the job, on a loaded machine, while no fault is active.
SETTLING_SECONDS = 3
# A little less than the time for which a restarted master only audits inputs.
AUDIT_SECONDS = 0.9


def get_final_reads(history):
    process = history.get_last("read_end").process
    return {read.unit: read for read in history.select("read") if read.process == process}


def get_content(event):
    return (
        (event.status, event.execution, event.digest, event.values)
        if event.status == SUCCESS
        else (event.status,)
    )


def find_faults(faults, start_time, end_time):
    return [fault for fault in faults if fault.time <= end_time and fault.end_time >= start_time]


def find_complete_reads(history):
    """Yields the events of each reader, unless the master's disk may have been catching up after a fault."""
    masters = history.group_by("process", "outcome").values()
    disk_faults = [
        fault for fault in history.select("fault") if fault.role == "master" and "disk" in fault.action
    ]
    for events in history.group_by("process", "read_start", "read", "read_end").values():
        start_time, end_time = events[0].time, events[-1].time
        fault_time = max(
            (fault.end_time for fault in disk_faults if fault.time <= end_time), default=-math.inf
        )
        if any(fault_time < outcomes[0].time < start_time for outcomes in masters):
            yield events


def check_durability(history):
    """An acknowledged outcome is in every later read, and no acknowledged or read outcome ever changes."""
    final_reads = get_final_reads(history)
    outcomes = history.select("outcome")
    observations = outcomes + [
        read for read in history.select("read") if read.status in (SUCCESS, UNIT_FAILED)
    ]
    for events in find_complete_reads(history):
        observations += events[1:-1]
        read_units = {read.unit for read in events[1:-1]}
        if (
            missing_units := {outcome.unit for outcome in outcomes if outcome.time < events[0].time}
            - read_units
        ):
            yield f"the read before {events[-1]} lacks the acknowledged units {sorted(missing_units)[:9]}"
    for event in observations:
        final_read = final_reads.get(event.unit)
        expected_content = (SUCCESS,) if event.status == CONVERSION else get_content(event)
        if final_read is None or get_content(final_read)[: len(expected_content)] != expected_content:
            yield f"{event} became {final_read}"


def check_single_outcome(history):
    """A master process handles each unit at most once, and all of them if it ends the ensemble."""
    unit_count = history.get_last("scenario").unit_count
    finished = {end.process for end in history.select("master_end") if end.status in (SUCCESS, UNIT_FAILED)}
    outcomes = history.group_by("process", "outcome")
    for process in finished | outcomes.keys():
        units = [outcome.unit for outcome in outcomes[process]]
        if len(set(units)) != len(units) or (process in finished and len(units) != unit_count):
            yield f"master {process} handled {len(units)} outcomes of {len(set(units))} units"


def check_completion(history):
    """Every unit ends with an outcome, and the exit status, the counts and `verify` agree with that."""
    final_reads, job_exit = get_final_reads(history), history.get_last("exit")
    statuses = [read.status for read in final_reads.values()]
    saved_count, failed_count = statuses.count(SUCCESS), statuses.count(UNIT_FAILED)
    unit_count = history.get_last("scenario").unit_count
    if saved_count + failed_count != unit_count:
        yield f"{saved_count} saved and {failed_count} failed of {unit_count} units"
    exit_statuses = {job_exit.exit_status, history.get_last("verify").exit_status}
    reported_counts = (job_exit.status["saved_count"], job_exit.status["failed_count"])
    if exit_statuses != {min(failed_count, 1)} or reported_counts != (saved_count, failed_count):
        yield f"exit statuses {exit_statuses} and counts {reported_counts}:\n{job_exit.output}"


def check_exact_values(history):
    """Each execution got its unit's input, and each saved result is that of one execution, bit for bit."""
    inputs = history.group_by("unit", "input")
    for start in history.select("start"):
        if start.input_unit != start.unit or [start.values] != [
            event.values for event in inputs[start.unit][:1]
        ]:
            yield f"{start} differs from {inputs[start.unit][:1]}"
    ends = {(end.unit, end.execution): end for end in history.select("end")}
    for read in history.select("read"):
        if read.status == SUCCESS:
            end = ends.get((read.unit, read.execution))
            if end is None or get_content(end) != get_content(read):
                yield f"{read} differs from {end}"


def check_refusals(history):
    """No site gets or saves a value that its ABI cannot hold, and the master refuses exactly those."""
    final_reads = get_final_reads(history)
    for event in history.select("start", "end", "outcome"):
        read = final_reads.get(event.unit)
        is_saved = read is not None and read.status == SUCCESS
        if event.kind == "outcome":
            is_wrong = is_saved and (event.status == SUCCESS) != can_hold(event.site, read.values)
        else:
            is_delivered = event.kind == "start" or (is_saved and read.execution == event.execution)
            is_wrong = is_delivered and not can_hold(event.site, event.values)
        if is_wrong:
            yield f"{event} is wrong for the ABI of its site; the saved result is {read}"


def count_copies_of_last_attempt(attempts, max_attempts, inputs):
    """A late last attempt is copied to other sites, once to each, until the master hears of its failure."""
    if len(attempts) <= max_attempts:
        return 0
    last, *copies = attempts[max_attempts - 1 :]
    previous_time = attempts[max_attempts - 2].time
    lease_count = sum(previous_time < event.time < last.time + SETTLING_SECONDS for event in inputs)
    sites = {copy.site for copy in copies if copy.time < last.time + SETTLING_SECONDS} - {last.site}
    return min(len(sites), max(lease_count - 1, 0))


def check_failures(history):
    """Only a poison unit fails, after max_attempts executions plus those that faults hid from the master."""
    scenario, faults = history.get_last("scenario"), history.select("fault")
    poison_units = {event.unit for event in history.select("input") if event.is_poison}
    failed_units = {unit for unit, read in get_final_reads(history).items() if read.status == UNIT_FAILED}
    if failed_units != poison_units:
        yield f"the failed units {failed_units} are not the poison units {poison_units}"
    attempts = history.group_by("unit", "crash", "error")
    inputs = history.group_by("unit", "input")
    for unit in failed_units & poison_units:
        times = [event.time for event in attempts[unit]] or [0]
        fault_count = len(find_faults(faults, times[0] - SETTLING_SECONDS, times[-1]))
        count = len(attempts[unit]) - count_copies_of_last_attempt(
            attempts[unit], scenario.max_attempts, inputs[unit]
        )
        if not scenario.max_attempts <= count <= scenario.max_attempts * (1 + fault_count):
            yield f"unit {unit} failed after {count} attempts and {fault_count} faults"


def is_canary(history, call):
    """Whether `call` can have made a canary, which tests a worker after a failure.

    A failed unit must still have awaited its outcome, and no worker may run the unit right after a success.
    """
    outcomes = history.group_by("unit", "outcome")
    has_open_failure = any(
        failure.time < call.time
        and all(outcome.time > call.time - SETTLING_SECONDS for outcome in outcomes[failure.unit])
        for failure in history.select("crash", "error")
    )
    return has_open_failure and not any(
        event.kind == "start" and event.unit == call.unit and event.time > call.time
        for events in history.group_by("process", "start", "end", "error").values()
        for previous, event in itertools.pairwise(events)
        if previous.kind == "end" and can_hold(previous.site, previous.values)
    )


def check_resumption(history):
    """A restarted master issues no unit whose outcome an earlier master acknowledged.

    In each round it audits the inputs of all those units, with one call of make_input each. That precedes the
    first new unit, unless it has lasted for AUDIT_SECONDS. Any other call is an issue. The exception is a
    canary, and each failure allows at most one.
    """
    outcomes, inputs = history.group_by("unit", "outcome"), history.select("input")
    start_times = {event.process: event.time for event in reversed(history.select("input", "outcome"))}

    def is_acknowledged(unit, call):
        """A later master does not count: a frozen one makes inputs until it learns of its successor."""
        return any(
            start_times[outcome.process] < start_times[call.process] and outcome.time < call.time
            for outcome in outcomes[unit]
        )

    issues = []
    for process, round_index in {(call.process, call.round) for call in inputs}:
        round_calls = [call for call in inputs if call.round == round_index]
        calls = [call for call in round_calls if call.process == process]
        earlier_units = {call.unit for call in round_calls if call.time < calls[0].time}
        unaudited_units = set(earlier_units)
        for call in calls:
            if call.unit not in unaudited_units and is_acknowledged(call.unit, call):
                issues.append(call)
            unaudited_units.discard(call.unit)
            if call.unit not in earlier_units and call.time - calls[0].time < AUDIT_SECONDS:
                if skipped_units := sorted(
                    unit for unit in unaudited_units if is_acknowledged(unit, calls[0])
                ):
                    yield f"master {process} did not audit the acknowledged units {skipped_units[:9]}"
                unaudited_units.clear()
    failure_times = [event.time for event in history.select("crash", "error")]
    for index, call in enumerate(sorted(issues, key=lambda call: call.time)):
        if index >= sum(time < call.time for time in failure_times) or not is_canary(history, call):
            yield f"{call} issues an acknowledged unit"


def check_reissue_bound(history):
    """From reissue_timeout after a worker is killed or frozen, its unit runs before the site's new units.

    Each worker may still start one prefetched unit. A fault of the site's gateways suspends the bound.
    """
    scenario, faults = history.get_last("scenario"), history.select("fault")
    starts = history.group_by("unit", "start")
    end_times = {event.execution: event.time for event in history.select("end", "crash", "error")}
    starts_by_pid = history.group_by("pid", "start")
    for fault in faults:
        earlier_starts = [
            start for start in starts_by_pid[getattr(fault, "pid", None)] if start.time < fault.time
        ]
        deadline = fault.end_time if fault.action == "kill" else fault.time
        deadline += scenario.reissue_timeout
        if fault.role != "worker" or fault.action == "drain" or not earlier_starts:
            continue
        unit = earlier_starts[-1].unit
        # The unit is served once another execution starts, or any execution ends.
        served_time = min(
            end_times.get(start.execution, math.inf) if start is earlier_starts[-1] else start.time
            for start in starts[unit]
        )
        if any(
            other.role == "job" or (other.role in ("gateway", "agent") and other.site == fault.site)
            for other in find_faults(faults, fault.time - SETTLING_SECONDS, served_time)
        ):
            continue
        overtaking_count = sum(
            first.site == fault.site and deadline < first.time < served_time for first, *_ in starts.values()
        )
        if overtaking_count > scenario.worker_count // len(scenario.site_names):
            yield f"{overtaking_count} new units overtook unit {unit} after {fault}"


def check_no_false_deaths(history):
    """A rank is declared silent only if a fault hit it, and no more deaths are counted than happened."""
    scenario, faults = history.get_last("scenario"), history.select("fault")
    outages = [
        fault for fault in faults if fault.role in ("agent", "job") and fault.action != "kill_launcher"
    ]
    worker_faults = [fault for fault in faults if fault.role == "worker"]
    for verdict in history.select("verdict"):
        causes = [fault for fault in outages if fault.site in (None, verdict.site)]
        causes += [fault for fault in worker_faults if fault.rank == verdict.rank]
        if verdict.rank != 0 and not causes:
            yield f"the healthy rank {verdict.rank} was declared dead"
    limit = scenario.worker_count * len(outages) + len(history.select("crash")) + len(worker_faults)
    if (death_count := history.get_last("exit").status["worker_death_count"]) > limit:
        yield f"{death_count} deaths were counted, and at most {limit} happened"


def check_no_lost_work(history):
    """A computed result is computed again only after a fault that destroys it, or while a fault delays it.

    Faults that only delay cost under 1% of executions, plus one duplicate for each idle worker and round.
    """
    scenario, faults = history.get_last("scenario"), history.select("fault")
    starts = history.group_by("unit", "start")
    ends = [end for end in history.select("end") if can_hold(end.site, end.values)]
    if scenario.profile == "delays" and len(ends) > 1.01 * scenario.unit_count + 3 * scenario.worker_count:
        yield f"{len(ends)} executions for {scenario.unit_count} units"
    death_times = {crash.pid: crash.time for crash in history.select("crash")}
    for end in ends:
        repeat = starts[end.unit][-1]
        if repeat.time < end.time + SETTLING_SECONDS or death_times.get(end.pid, math.inf) < repeat.time:
            continue
        overlapping_faults = find_faults(faults, end.time - SETTLING_SECONDS, repeat.time)
        # A site knows of the results that it holds, whatever happens to its links.
        if all(fault.role == "link" and repeat.site == end.site for fault in overlapping_faults):
            yield f"{repeat} repeats {end}"


ENSEMBLE_CHECKS = [
    check_durability,
    check_single_outcome,
    check_completion,
    check_exact_values,
    check_refusals,
    check_failures,
    check_resumption,
    check_reissue_bound,
    check_no_false_deaths,
    check_no_lost_work,
]
