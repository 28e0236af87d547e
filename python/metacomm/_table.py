"""metacomm.map."""

from __future__ import annotations

import os
import time
from collections.abc import Callable
from contextlib import closing
from pathlib import Path
from typing import TYPE_CHECKING, Any

from ._columns import pack_table, store_table_index
from ._job import LaunchedJob
from ._progress import ProgressBar
from ._resources import classify_rows, store_row_classes
from ._row_sampler import RowSampler
from ._script_check import ScriptCheck
from ._session import FIRST_CALL_FILE, Options, Session, make_failure_error
from .errors import Error
from .results import Results

if TYPE_CHECKING:
    from typing_extensions import Unpack

CALL_MIRROR_TIMEOUT_SECONDS = 30


def read_file_stamp(path: Path) -> tuple[int, int] | None:
    try:
        status = path.stat()
    except FileNotFoundError:
        return None
    return status.st_ino, status.st_mtime_ns


def wait_for_rows(session: Session, check: ScriptCheck, row_count: int, must_start: bool) -> None:
    """Returns once each row has an outcome, and the job has ended."""
    next_check_time, was_call_replaced = 0.0, False
    sampler: RowSampler | None = None
    refused_row = check.find_refused_row()
    check.has_new_results |= refused_row is not None
    path = session.output_directory / FIRST_CALL_FILE
    progress_bar = ProgressBar(row_count) if session.shows_progress else None
    start_time, start_count, stamp = time.monotonic(), 0, read_file_stamp(path)
    first_epoch = session.client.send_request("get_epoch")[0]
    if must_start:
        session.start_job(start_count)
    try:
        while True:
            was_running, poll_time = session.job.is_running(), time.monotonic()
            progress, _ = session.client.send_request(
                "get_progress", row_count=row_count, tolerates_damage=start_count < 2
            )
            check.has_new_results |= not progress["has_ended"]
            has_new_master = was_running and session.client.send_request("get_epoch")[0] > first_epoch
            # Another script now finds the running job, to which it may add rows.
            if has_new_master or (session.is_detached and was_running):
                session.unlock_directory()
            # A master that has taken over on another host replaces the file if its call differs.
            if (current_stamp := read_file_stamp(path)) not in (stamp, None):
                try:
                    session.send_call("check_first_call", check.call)
                except Error:
                    session.job.stop(keeps_job=True)
                    raise
                stamp, was_call_replaced = current_stamp, True
            if progress_bar:
                progress_bar.update(**progress | {"has_ended": progress["has_ended"] and not was_running})
            if sampler and sampler.refusal:
                check.refuse_row(sampler.refusal)
            has_ended = not was_running and progress["has_ended"]
            if has_ended and not (must_start or start_count):
                has_ended = not session.client.send_request("has_provisional_outcomes")[0]
            if has_ended:
                if error := session.job.wait_for_end():
                    raise error
                session.check_command_line()
                if progress["saved_count"]:
                    check.check_unit(refused_row)
                return
            # A log that replicas have restored may arrive before its call, which may have other rows.
            is_first_result = progress["saved_count"] and not next_check_time
            if is_first_result and not first_epoch and session.client.send_request("get_epoch")[0] > 1:
                next_check_time = poll_time + CALL_MIRROR_TIMEOUT_SECONDS
            # A job that accepts changes may still replace the saved results.
            if progress["saved_count"] and poll_time >= next_check_time and not session.accepts_changes:
                # A saved unit becomes a reference only once its context has a verdict.
                next_check_time = 2 * poll_time - start_time
                session.check_command_line()
                if (checked_row := check.check_unit(refused_row)) is not None and check.is_repeatable:
                    sampler = RowSampler(check, checked_row)
                elif check.has_passed and not sampler:
                    check.close()
            if not was_running:
                # That master's call may have fewer rows.
                if was_call_replaced:
                    session.store_first_call(check.call, is_sequential=True)
                session.start_job(start_count)
                start_count += 1
            # Polling delays the call by at most 0.5%, and takes at most a fifth of a processor.
            now = time.monotonic()
            time.sleep(min(max((now - start_time) / 200, (now - poll_time) * 4, 0.0005), 0.25))
    finally:
        if sampler:
            sampler.stop()
        if progress_bar:
            progress_bar.close()


def map(function: Callable[..., Any], table: Any, **options: Unpack[Options]) -> Results:
    """Calls `function(**row)` for each row of `table`, and saves each result durably in `output`.

    `table` is a dict of columns, a DataFrame, a structured array or a list of dicts. The function returns a
    number, a str, an array, or a dict of them. A repeated call resumes the run, and may add rows. The
    other arguments are those of Pool. Here `cores`, `memory`, `gpus`, `nodes` and `priority` may also name a
    column, as in `cores="threads"` or `memory="{size}GiB"`, or be a sequence with a value for each row.
    `store={"depth": "site"}` leaves that field at its site, from which the results fetch what is read.

    Raises:
        UnitsFailedError: Some units failed in every attempt. Its attribute `results` has the others.
        RefusedError: `output` belongs to another table or function.
        StoppedError: The job was cancelled, or an error stopped it.
    """
    if options.get("output") is None and "METACOMM_RANK" not in os.environ:
        raise TypeError("metacomm.map needs the argument output, the directory for the results")
    session = Session(options)
    columns = pack_table(table)
    if repeated_names := {column.name for column in columns} & set(session.shared or ()):
        raise ValueError(f"{min(repeated_names)!r} is both a column and a shared input")

    with closing(session):
        column_names = [column.name for column in columns]
        classes = classify_rows(session.client, options, table, column_names, columns[0].row_count)
        session.set_first_resources([texts for texts, _ in classes])
        session.open()
        call = session.describe_call(session.functions.pack_function(function)[0], columns, is_table=True)
        is_replaced = session.store_first_call(call, is_sequential=True)
        store_row_classes(session.output_directory, classes)
        store_table_index(session.output_directory, table)
        if is_replaced and session.is_detached and isinstance(session.job, LaunchedJob):
            session.job.options += ["--appended-row-count", str(columns[0].row_count)]
        with closing(ScriptCheck(session, function, call)) as check:
            wait_for_rows(session, check, columns[0].row_count, is_replaced or session.must_start)
    results = Results(session.output_directory)
    if results.failed_count:
        error = make_failure_error(dict(results.failures), results.unit_count, session.output_directory)
        error.results = results
        raise error
    return results
