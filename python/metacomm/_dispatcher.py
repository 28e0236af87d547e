"""The thread of a Pool that passes calls to the library, completes their futures, and runs the job."""

import collections
import enum
import functools
import itertools
import math
import struct
import threading
import time
from typing import Any

from ._columns import Column
from ._function.loading import load_pickle
from ._function.packing import PackedFunction
from ._futures import CompletionQueue, SubmittedFuture
from ._library import library
from ._pickling import PICKLED_SCHEMA, restore_exception
from ._resources import ResourceTexts
from ._session import PackedCall, Session, make_failure_error
from ._values import BYTES, Decoder, make_decoder, make_encoder, parse_schema
from .errors import RefusedError, StoppedError, warn_of_results
from .stored_value import insert_stored_values

# PoolClient::OutcomeHeader.
OUTCOME_HEADER = struct.Struct("=QQQQqQ")
POLL_SECONDS = 0.25
CLOSING_POLL_SECONDS = 0.005
HEARTBEAT_SECONDS = 1
# Two calls for each worker may run, and as many as have ended within this time. Others can be cancelled.
WINDOW_SECONDS = 0.25
MAX_BATCH_COUNT = 4096
# A record of the log has up to 256 MiB, with other calls.
MAX_CALL_SIZE = 250 << 20


class CallKind(enum.IntEnum):
    """CallMatcher::CallKind."""

    SUBMITTED = 0
    MAP = 1
    SEQUENTIAL_MAP = 2


class Closing(enum.IntEnum):
    """PoolClient::Closing."""

    OPEN = 0
    FINISH = 1
    WITHDRAW = 2


def make_argument_column(rows: list[bytes]) -> Column:
    return Column("arguments", BYTES, len(rows), b"".join(map(make_encoder(BYTES), rows)))


def check_call_size(function: PackedFunction, rows: bytes | Column) -> None:
    row_size = len(rows) if isinstance(rows, bytes) else len(rows.data) // rows.row_count
    if row_size + len(function.data) > MAX_CALL_SIZE:
        raise ValueError(
            f"the function has {len(function.data)} bytes and its arguments {row_size}; the limit is "
            f"{MAX_CALL_SIZE} in all, so let the function read its data from a file"
        )


def make_result_decoder(json_schema: Any) -> Decoder:
    if (schema := parse_schema(json_schema)) != PICKLED_SCHEMA:
        return make_decoder(schema)
    return lambda buffer, offset: (load_pickle(make_decoder(BYTES)(buffer, offset)[0]), 0)


class Dispatcher:
    """The Pool's lock serializes add_call. Callbacks of futures run on the dispatcher's thread."""

    def __init__(self, session: Session) -> None:
        self.session = session
        self.completions = CompletionQueue()
        self.send_request = session.client.send_request
        # The job's process ends with the thread that has started it.
        self.thread = threading.Thread(target=self.run_thread, name="metacomm.Pool", daemon=True)
        # Other threads write these.
        self.new_calls: collections.deque[tuple[PackedFunction, CallKind, Any, Any, ResourceTexts]] = (
            collections.deque()
        )
        self.cancelled_futures: collections.deque[SubmittedFuture] = collections.deque()
        self.stop_events: collections.deque[threading.Event] = collections.deque()
        self.closing = Closing.OPEN
        self.cancels_futures = self.is_woken = False
        # The rest belongs to the thread. Futures are by call id.
        self.futures: dict[int, Any] = {}
        self.held_futures: collections.OrderedDict[int, SubmittedFuture] = collections.OrderedDict()
        self.ended_futures: list[tuple[int, int, SubmittedFuture]] = []
        self.cancelled_ids: list[int] = []
        self.decoders: list[Decoder] = []
        self.stored_fields: list[dict[str, Any] | None] = []  # By type, like the decoders.
        self.next_call_id = 1
        self.lowest_priority = math.inf
        self.submitted_count = self.worker_count = self.start_count = 0
        self.recent_count, self.recent_time = 0.0, 0.0
        self.must_start = False
        self.may_match = True
        self.has_warned = self.has_failed = self.is_stopped = False
        self.closing_error: Exception | None = None

    def add_call(
        self, future: Any, function: PackedFunction, rows: Any, kind: CallKind, resources: ResourceTexts
    ) -> None:
        """`rows` is the pickled arguments of a submitted call, and otherwise a Column."""
        if not self.thread.ident:
            self.thread.start()
        self.completions.submitted_count += kind == CallKind.SUBMITTED
        self.new_calls.append((function, kind, future, rows, resources))
        self.wake_thread()

    def open_pool(self, call: PackedCall, kind: CallKind) -> None:
        """Precedes add_call. It has no effect after the first call."""
        if not self.thread.ident:
            self.session.store_first_call(call, kind == CallKind.SEQUENTIAL_MAP)
            self.must_start = self.session.must_start
            self.send_request(
                "open_pool", accepts_changes=self.session.accepts_changes, recomputes=self.session.recomputes
            )

    def is_idle(self) -> bool:
        return not self.new_calls and all(future.done() for future in list(self.futures.values()))

    def wake_thread(self) -> None:
        if not self.is_woken and self.thread.ident:
            self.is_woken = True
            library.mc_python_wake_pool(self.session.client.handle)

    def handle_cancellation(self, future: SubmittedFuture) -> None:
        self.cancelled_futures.append(future)
        self.wake_thread()

    def stop_job(self) -> None:
        """Unfinished calls raise StoppedError. The next call resumes the job."""
        self.stop_events.append(event := threading.Event())
        self.wake_thread()
        while self.thread.is_alive() and not event.wait(POLL_SECONDS):
            pass

    def close(self, closing: Closing, cancels_futures: bool) -> None:
        self.cancels_futures |= cancels_futures
        self.closing = self.closing or closing
        self.wake_thread()
        if not self.thread.ident:
            self.session.close()

    def wait_for_end(self) -> None:
        try:
            if self.thread.ident and threading.current_thread() is not self.thread:
                self.thread.join()
        except KeyboardInterrupt:
            self.stop_job()
            raise
        error, self.closing_error = self.closing_error, None
        if error:
            raise error

    def run_thread(self) -> None:
        job, has_ended = self.session.job, threading.Event()
        threading.Thread(target=self.send_heartbeats, args=(has_ended,), daemon=True).start()
        while True:
            self.is_woken = False
            is_closing, is_running = bool(self.closing), job.is_running()
            if is_closing and not (self.futures or self.new_calls or (is_running and not self.is_stopped)):
                break
            try:
                if self.stop_events:
                    self.is_stopped = True
                    while self.pass_new_calls():
                        pass
                    raise StoppedError("the job was interrupted")
                self.exchange_calls(is_closing, is_running)
            except Exception as error:
                # A job that runs another experiment is not this script's to stop.
                job.stop(keeps_job=isinstance(error, RefusedError))
                self.fail_futures(error)
                while self.stop_events:
                    self.stop_events.popleft().set()
        has_ended.set()
        # A refusal can come after a call has been answered from the log.
        if not self.is_stopped and isinstance(end_error := job.wait_for_end(), RefusedError):
            self.closing_error = end_error
        self.session.close()

    def send_heartbeats(self, has_ended: threading.Event) -> None:
        """Otherwise, during a long callback, the master would run the calls that can still be cancelled."""
        while not has_ended.wait(HEARTBEAT_SECONDS):
            self.send_request("send_heartbeat")

    def poll_check(self, start_time: float) -> bool:
        """Keeps the workers busy during a long ScriptCheck. Returns whether to interrupt that."""
        if self.held_futures and time.monotonic() > start_time + HEARTBEAT_SECONDS:
            self.release_futures()
            for call_id in list(self.held_futures):
                self.release_future(call_id)
            cancelled_ids, self.cancelled_ids = self.cancelled_ids, []
            self.send_request("update_calls", cancelled_ids=cancelled_ids, released_id=self.next_call_id)
        return bool(self.stop_events)

    def exchange_calls(self, is_closing: bool, is_running: bool) -> None:
        if self.must_start:
            self.must_start, is_running = False, True
            self.session.start_job(0)
        has_new_calls = self.pass_new_calls()
        released_id = self.release_futures()
        closing = Closing.OPEN
        if is_closing and not self.futures and not self.new_calls:
            closing = Closing.FINISH if self.has_failed else self.closing
        must_return = self.new_calls or self.ended_futures or (has_new_calls and self.may_match)
        cancelled_ids, self.cancelled_ids = self.cancelled_ids, []
        reply = self.send_request(
            "exchange",
            cancelled_ids=cancelled_ids,
            released_id=released_id,
            is_job_running=is_running,
            closing=closing,
            timeout=0 if must_return else CLOSING_POLL_SECONDS if closing else POLL_SECONDS,
        )
        self.handle_reply(*reply)
        if self.futures and not is_running:
            self.is_stopped = False
            self.start_count += 1
            self.session.start_job(self.start_count - 1)

    def pass_new_calls(self) -> bool:
        calls = [self.new_calls.popleft() for _ in range(min(len(self.new_calls), MAX_BATCH_COUNT))]
        # The futures are registered first, so that an error reaches all of them.
        first_id = call_id = self.next_call_id
        for _, kind, future, _, _ in calls:
            self.futures[self.next_call_id] = future
            if kind == CallKind.SUBMITTED:
                self.held_futures[self.next_call_id] = future
                future._call_id = self.next_call_id
                self.submitted_count += 1
                if future.cancelled():
                    self.cancelled_futures.append(future)
            self.next_call_id += 1
        for _, group in itertools.groupby(calls, lambda call: (id(call[2] if call[1] else call[0]), call[4])):
            functions, kinds, _, rows, resources = zip(*group, strict=True)
            column = make_argument_column(list(rows)) if kinds[0] == CallKind.SUBMITTED else rows[0]
            call = self.session.describe_call(functions[0], [column])
            fields = {"resources": resources[0], "thread_key": self.session.compute_thread_key(resources[0])}
            self.session.send_call("add_call", call, call_id=call_id, kind=kinds[0], **fields)
            call_id += len(rows)
            # Units are released in their order, so a map or a more urgent call releases those before it.
            priority = float(resources[0].get("priority", 0))
            is_urgent = kinds[0] != CallKind.SUBMITTED or priority > self.lowest_priority
            while is_urgent and next(iter(self.held_futures), call_id) < call_id:
                self.release_future(next(iter(self.held_futures)))
            self.lowest_priority = min(self.lowest_priority, priority)
        return call_id > first_id

    def release_future(self, call_id: int) -> bool:
        """Ends the time in which it can be cancelled. Returns False if it has been."""
        future = self.held_futures.pop(call_id, None)
        if future is None or future.set_running_or_notify_cancel():
            return True
        self.cancelled_ids.append(call_id)
        self.ended_futures.append((0, call_id, self.futures.pop(call_id)))
        return False

    def release_futures(self) -> int:
        """Returns the id of the first call that may not run yet."""
        if self.cancels_futures:
            for future in list(self.held_futures.values()):
                future.cancel()
        while self.cancelled_futures:
            self.release_future(self.cancelled_futures.popleft()._call_id)
        window_size = max(2 * self.worker_count, 1) + self.recent_count
        while self.held_futures and len(self.futures) - len(self.held_futures) + 1 <= window_size:
            self.release_future(next(iter(self.held_futures)))
        return next(iter(self.held_futures), self.next_call_id)

    def handle_reply(self, reply: dict[str, Any], data: bytearray) -> None:
        self.decoders += map(make_result_decoder, reply["new_schemas"])
        self.stored_fields += reply["new_stored_fields"]
        if reply["new_schemas"]:
            self.session.check_command_line()
        self.worker_count, self.may_match = reply["worker_count"], reply["may_match"]
        if reply["has_master"]:
            self.session.handle_master_start()
        for call_id, message in reply["refusals"]:
            self.has_failed = True
            self.fail_future(call_id, self.session.make_refusal(message))
        if reply["warnings"] and not self.has_warned:
            self.has_warned = True
            warn_of_results(reply["warnings"])
        outcomes, view, offset = [], memoryview(data), 0
        while offset < len(data):
            *header, size = OUTCOME_HEADER.unpack_from(data, offset)
            offset += OUTCOME_HEADER.size + size
            outcomes.append((*header, view[offset - size : offset]))
        for outcome in sorted(outcomes):
            self.handle_outcome(*outcome)
        now = time.monotonic()
        decay = math.exp((self.recent_time - now) / WINDOW_SECONDS)
        self.recent_count, self.recent_time = self.recent_count * decay + len(outcomes), now
        if outcomes:
            self.start_count = 0
        self.publish_futures()

    def handle_outcome(
        self, position: int, call_id: int, row_index: int, unit_id: int, type_index: int, data: memoryview
    ) -> None:
        if call_id not in self.futures or not self.release_future(call_id):
            return
        future, directory = self.futures[call_id], self.session.output_directory
        if type_index >= 0 and (check := getattr(future, "_script_check", None)):
            may_refuse = not self.session.accepts_changes
            check.check_unit(
                unit_id, row_index, may_refuse, functools.partial(self.poll_check, time.monotonic())
            )
            check.close()
            if self.stop_events:  # The result is unchecked. run_thread fails its future.
                return
        value: Any = None
        error: BaseException | None = None
        try:
            value = str(data, "utf-8", "replace") if type_index < 0 else self.decoders[type_index](data, 0)[0]
            if type_index >= 0 and (stored_fields := self.stored_fields[type_index]):
                value = insert_stored_values(value, stored_fields, directory, unit_id)
        except Exception as decoding_error:
            error = decoding_error
        if isinstance(future, SubmittedFuture):
            self.ended_futures.append((position, call_id, future))
            if type_index < 0:
                error = restore_exception(value) or make_failure_error({unit_id: value}, 1, directory)
        elif error is None:
            if type_index < 0:
                future.failures[unit_id] = value
            else:
                future.values[row_index] = value
                future.saved_count += 1
            if future.saved_count + len(future.failures) < len(future.values):
                return
            value = future.values
            error = make_failure_error(future.failures, len(value), directory) if future.failures else None
        del self.futures[call_id]
        future.set_result(value) if error is None else future.set_exception(error)

    def publish_futures(self) -> None:
        ended_futures, self.ended_futures = self.ended_futures, []
        self.completions.add_futures(ended_futures, self.submitted_count if self.may_match else math.inf)

    def fail_future(self, call_id: int, error: Exception) -> None:
        if call_id in self.futures and self.release_future(call_id):
            future = self.futures.pop(call_id)
            if isinstance(future, SubmittedFuture):
                self.ended_futures.append((2**63, call_id, future))
            future.set_exception(error)

    def fail_futures(self, error: Exception) -> None:
        self.has_failed = True
        self.start_count = 0
        self.send_request("abandon_calls")
        for call_id in list(self.futures):
            self.fail_future(call_id, error)
        self.publish_futures()
