"""The promises about re-issued MPI ranks. Each check yields one message for each violation in a history."""


def check_answers(history):
    """Each worker answers exactly its tasks, in order, from the values and generation that were sent."""
    answers = history.group_by("rank", "answer")
    for rank, tasks in history.group_by("rank", "task").items():
        expected, received = (
            [(event.task, event.generation, event.digest) for event in events]
            for events in (tasks, answers[rank])
        )
        if received != expected:
            yield f"rank {rank}: the {len(received)} answers do not match the {len(expected)} tasks"


def check_whole_answers(history):
    """The parts of an answer come from one execution."""
    for answer in history.select("answer"):
        if len(set(answer.part_pids)) != 1:
            yield f"{answer} mixes two processes"


def find_repeated_executions(history):
    """Yields the executions by processes that started after the task's answer had arrived."""
    answer_times = {answer.task: answer.time for answer in history.select("answer")}
    start_times = {event.process: event.time for event in history.select("rank_start")}
    timeout = history.get_last("scenario").reissue_timeout
    for execution in history.select("execution"):
        # Its replay may have been on the way for some time.
        if answer_times.get(execution.task, float("inf")) + 3 * timeout < start_times[execution.process]:
            yield execution


def check_no_answered_task_runs_again(history):
    for execution in find_repeated_executions(history):
        yield f"{execution} repeats an answered task"


def check_only_last_tasks_run_again(history):
    """Without stop_tags, the message that ends a generation may be a reply to the rank's last task in it."""
    last_tasks = {(event.rank, event.generation): event.task for event in history.select("task")}
    for execution in find_repeated_executions(history):
        if execution.task not in last_tasks.values():
            yield f"{execution} repeats an answered task that was not the rank's last of its generation"


def check_restart_bound(history):
    """A killed worker runs again within reissue_timeout, unless another fault is in the way."""
    faults = history.select("fault")
    starts = history.group_by("rank", "rank_start")
    timeout = history.get_last("scenario").reissue_timeout
    for fault in faults:
        if (fault.action, fault.role) != ("kill", "worker"):
            continue
        # The signal arrives between time and end_time. After the last answer, its rank may have finished.
        if history.select("answer")[-1].time < fault.end_time:
            continue
        deadline = fault.end_time + timeout
        is_disturbed = any(
            other is not fault
            and other.time < deadline
            and other.end_time + timeout > fault.time
            and (other.role != "worker" or other.rank == fault.rank)
            for other in faults
        )
        if not is_disturbed and not any(fault.time < start.time < deadline for start in starts[fault.rank]):
            yield f"rank {fault.rank} did not run again within {timeout} s of {fault}"


def check_success(history):
    if history.get_last("exit").exit_status != 0 or not history.select("answer"):
        yield f"unexpected {history.get_last('exit')}"


REISSUE_CHECKS = [
    check_answers,
    check_whole_answers,
    check_no_answered_task_runs_again,
    check_restart_bound,
    check_success,
]
