"""The promises about hosts and steering. Each check yields one message for each violation in a history."""

import itertools
import re

# StallDetector's timeout at the histories' reissue_timeout, and a margin.
STALL_SECONDS = 20 + 15


def check_progress(history):
    """The job outlives each fault, recovers from it, ends, and leaves no process on any host."""
    for timeout in history.select("timeout"):
        faults = [f"{fault.action} {fault.host}" for fault in history.select("fault")]
        statuses = history.select("status")[-1:]
        yield f"timeout while waiting for {timeout.description}, after {faults}; {statuses}"


def check_stall_is_reported(history):
    """No host shows `running` for long while nothing is saved."""
    for host, statuses in history.group_by("host", "status").items():
        for (state, _), group in itertools.groupby(
            statuses, lambda status: (status.state, status.saved_count)
        ):
            first, *others = group
            if state == "running" and others and others[-1].time - first.time > STALL_SECONDS:
                yield f"host {host} showed {first} for {others[-1].time - first.time:.0f} s"


def check_steering(history):
    """After a recovery, every confirmed exclusion and the latest confirmed pause or resume are in force."""
    for status in history.select("settled"):
        commands = [command for command in history.select("command") if command.time < status.time]
        for command in commands:
            is_confirmed_exclusion = command.name == "exclude" and command.exit_status == 0
            if is_confirmed_exclusion and command.arguments[0] not in status.excluded_hosts:
                yield f"{command} is lost in {status}"
        switches = [command for command in commands if command.name in ("pause", "resume")]
        # An unconfirmed command may take effect at any later time.
        if all(command.exit_status == 0 for command in switches) and status.state != "complete":
            is_paused = bool(switches) and switches[-1].name == "pause"
            if is_paused != (status.state == "paused"):
                yield f"{status} follows {switches[-1:]}"


def check_exit_statuses(history):
    """Each command that no fault has ended succeeds. A host that was away at the end may give up instead."""
    last_faults = history.select("fault")[-1:]
    for command_exit in history.select("exit"):
        has_given_up = command_exit.exit_status == 3 and re.search(
            "the run has (probably )?ended", command_exit.output
        )
        was_away = any(fault.host == command_exit.host for fault in last_faults)
        if command_exit.exit_status != 0 and not (has_given_up and was_away):
            yield f"unexpected {command_exit}"
    for repetition in history.select("repetition"):
        if any(repetition.exit_statuses):
            yield f"unexpected {repetition}"


HOST_CHECKS = [check_progress, check_stall_is_reported, check_steering, check_exit_statuses]
