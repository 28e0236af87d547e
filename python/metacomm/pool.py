"""metacomm.Pool."""

from __future__ import annotations

import atexit
import concurrent.futures
import dataclasses
import functools
import numbers
import os
import sys
import threading
import weakref
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypeVar

from ._adapters import get_type_name
from ._check_schedule import CheckSchedule, hash_memoized_results
from ._columns import Column, pack_column
from ._dispatcher import CallKind, Closing, Dispatcher, check_call_size, make_argument_column
from ._futures import MapFuture, SubmittedFuture
from ._pickling import pickle_arguments
from ._progress import ProgressBar
from ._resources import ResourceOptions, ResourceTexts, parse_constants
from ._script_check import ScriptCheck
from ._session import Options, Session

if TYPE_CHECKING:
    from typing_extensions import Unpack

Result = TypeVar("Result")
PROGRESS_SECONDS = 0.25
# By output directory, the latest Pool that has made a call.
open_pools: weakref.WeakValueDictionary[Path, Pool] = weakref.WeakValueDictionary()


class ClosedPoolError(RuntimeError, ValueError):
    """An Executor raises the first base class, and a closed file the second."""


@dataclasses.dataclass
class EmptyRows:
    """Takes the place of the iterables of a map whose calls have no argument."""

    row_count: int


def transpose_rows(iterable: Iterable[Iterable[Any]]) -> tuple[Any, ...]:
    rows = list(iterable)
    return tuple(zip(*rows, strict=True)) or (EmptyRows(len(rows)),)


def pack_items(iterables: tuple[Any, ...]) -> tuple[Column, tuple[Any, ...]]:
    """Also returns the functions and classes that must travel with the items."""
    if len(iterables) == 1 and isinstance(iterables[0], EmptyRows):
        return make_argument_column([pickle_arguments(((), {}))[0]] * iterables[0].row_count), ()
    if len(iterables) == 1:
        is_array = hasattr(iterables[0], "shape") and not hasattr(iterables[0], "columns")
        # Iteration over a Series or Index gives built-in numbers, which are wider than its own.
        if get_type_name(iterables[0]).startswith("pandas.") and is_array:
            is_array = str(iterables[0].dtype) in ("float64", "int64", "bool")
        iterables = (iterables[0] if is_array else list(iterables[0]),)
        try:
            return pack_column("item", iterables[0]), ()
        except TypeError:
            pass
    rows = [pickle_arguments((arguments, {})) for arguments in zip(*iterables, strict=False)]
    definitions = {
        id(definition): definition for _, row_definitions in rows for definition in row_definitions
    }
    return make_argument_column([row for row, _ in rows]), tuple(definitions.values())


def get_function_key(function: Any) -> Any:
    """Is equal for the closures, partial applications and bound methods of one function."""
    while isinstance(function, functools.partial):
        function = function.func
    return getattr(function, "__code__", None) or (type(function), getattr(function, "__name__", None))


class Pool(concurrent.futures.Executor):
    """Persistent workers for calls that are made at any time and on any thread, as in a calibration.

    Every call is durable. A program that is started again with the same `output` gets the stored results of
    the calls that it repeats.

    Args:
        output: The output directory. Without one, a temporary directory is used, and nothing can be resumed.
        config: The TOML file with the sites.
        workers: The number of local workers, without `config`. Default: one for each processor.
        shared: Keyword arguments for every unit, which are sent once to each site. Arrays are read-only.
        send: Names of a decorator's settings, such as "model.simulate.options", which travel with each call.
        per_process: Names of caches, counters and compiled libraries, of which each process has its own.
        result_type: A dtype, `str`, `bytes`, a pair `(dtype, shape)`, or a dict of them. The shape `None` is
            one dimension of variable length. Default: each result has its own type.
        units: The physical units of result fields, for exports.
        precision: The step to which each of these result fields is rounded.
        store: Fields that stay at their site, such as `{"depth": "site"}`. Each gives a StoredValue.
        cores: The cores of each call. Default: the site's `cores_per_worker`.
        memory: Its memory, in bytes or as a size such as "14GiB". A call that needs more is repeated.
        gpus: The number of its own GPUs, which `CUDA_VISIBLE_DEVICES` names.
        nodes: The number of its hosts, each with those resources, which `METACOMM_HOST_FILE` names.
        priority: Calls with a higher one start first. Default: 0.
        unit_timeout: Seconds, or a duration such as "10m", after which an attempt counts as failed.
        accept_changes: Goes on as a new revision if the function or the shared inputs have changed.
        recompute: Does the same, and computes the saved results again too.
        progress: Whether to show a progress bar on standard error.

    Under `metacomm run`, that command's options replace `output`, `config` and `workers`.
    """

    def __init__(self, **options: Unpack[Options]) -> None:
        if options.get("store") and options.get("output") is None and "METACOMM_RANK" not in os.environ:
            raise ValueError("a Pool with store needs output, since only that directory knows its stores")
        self._session = Session(options)
        self._resources = parse_constants(self._session.client, options)
        self._dispatcher = Dispatcher(self._session)
        self._lock = threading.RLock()
        self._check_schedule = CheckSchedule()
        self._is_closed = False
        self._process_id = os.getpid()
        atexit.register(self._close_at_exit)

    @property
    def output_directory(self) -> Path:
        return self._session.output_directory

    def submit(
        self, function: Callable[..., Result], /, *arguments: Any, **keywords: Any
    ) -> concurrent.futures.Future[Result]:
        """Returns the future of `function(*arguments, **keywords)`.

        A repeated script gets the outcome of the earliest call with this function and these arguments that
        it has not repeated yet.
        """
        return self._submit(self._resources, function, arguments, keywords)

    def with_options(self, **options: Unpack[ResourceOptions]) -> PoolView:
        """Returns an object whose calls have these resources or this priority in place of the pool's."""
        return PoolView(self, self._resources).with_options(**options)

    def _submit(
        self, resources: ResourceTexts, function: Any, arguments: tuple[Any, ...], keywords: dict[str, Any]
    ) -> concurrent.futures.Future[Any]:
        self._open_session()
        row, definitions = pickle_arguments((arguments, keywords))
        future = SubmittedFuture(self._dispatcher.handle_cancellation)
        with self._lock:
            self._add_call(future, function, definitions, row, CallKind.SUBMITTED, resources)
        return future

    def as_completed(self) -> Iterator[concurrent.futures.Future[Any]]:
        """Yields each submitted future once, in the order of the log, until none is left.

        That includes those that are submitted meanwhile. A repeated script gets them in the same order.
        """
        while (future := self._dispatcher.completions.take_future()) is not None:
            yield future

    def map(  # type: ignore[override]
        self,
        function: Callable[..., Result],
        *iterables: Iterable[Any],
        timeout: float | None = None,
        chunksize: int | None = None,
    ) -> list[Result]:
        """Returns `list(map(function, *iterables))`, or raises UnitsFailedError.

        `chunksize` is ignored, since batches are sized by measurement.
        """
        return self._map(self._resources, function, iterables, timeout)

    def _map(
        self, resources: ResourceTexts, function: Any, iterables: tuple[Any, ...], timeout: float | None
    ) -> list[Any]:
        # multiprocessing.Pool.map has chunksize in this position.
        if len(iterables) == 2 and (iterables[1] is None or isinstance(iterables[1], numbers.Integral)):
            iterables = iterables[:1]
        self._open_session()
        column, definitions = pack_items(iterables)
        if column.row_count == 0:
            return []
        is_main_thread = threading.current_thread() is threading.main_thread()
        future = MapFuture(column.row_count)
        with self._lock:
            kind = CallKind.SEQUENTIAL_MAP if is_main_thread else CallKind.MAP
            self._add_call(future, function, definitions, column, kind, resources)
        try:
            if is_main_thread and self._session.shows_progress and timeout is None:
                self._show_progress(future)
            return future.result(timeout)
        except (KeyboardInterrupt, SystemExit):
            self._dispatcher.stop_job()
            raise

    def starmap(self, function: Callable[..., Result], iterable: Iterable[Iterable[Any]]) -> list[Result]:
        """Like `map`, with the arguments of each call in one item, as in multiprocessing.Pool."""
        return self.map(function, *transpose_rows(iterable))

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        """Ends the job after the calls. It is also called at the end of a `with` block, and at exit."""
        self._close(Closing.WITHDRAW, wait, cancel_futures)

    def close(self) -> None:
        """The same as `shutdown()`."""
        self.shutdown()

    def __enter__(self) -> Pool:
        return self

    def __exit__(self, error_type: Any, error: BaseException | None, traceback: Any) -> None:
        # asyncio.run turns Ctrl-C into CancelledError.
        if error is not None and not isinstance(error, (Exception, SystemExit, GeneratorExit)):
            self._dispatcher.stop_job()
        self._close(Closing.WITHDRAW if error is None else Closing.FINISH)

    def _close_at_exit(self) -> None:
        self.__exit__(None, getattr(sys, "last_value", None), None)

    def _close(self, closing: Closing, waits: bool = True, cancels_futures: bool = False) -> None:
        if self._process_id != os.getpid():
            return
        with self._lock:
            self._is_closed = True
        self._dispatcher.close(closing, cancels_futures)
        if waits:
            atexit.unregister(self._close_at_exit)
            self._dispatcher.wait_for_end()

    def _open_session(self) -> None:
        with self._lock:
            self._check_open()
            if not self._session.is_open:
                # A notebook's cell that is run again has replaced its Pool without closing it.
                earlier_pool = open_pools.get(self.output_directory.resolve())
                if earlier_pool and earlier_pool._dispatcher.is_idle():
                    earlier_pool._close(Closing.FINISH)
                self._session.open()
                open_pools[self.output_directory.resolve()] = self

    def _check_open(self) -> None:
        if self._is_closed:
            raise ClosedPoolError("cannot schedule new futures after shutdown: the pool is closed")

    def _add_call(
        self,
        future: Any,
        function: Any,
        definitions: tuple[Any, ...],
        rows: Any,
        kind: CallKind,
        resources: ResourceTexts,
    ) -> None:
        self._check_open()
        self._session.set_first_resources([resources])
        self._session.check_shared_inputs()
        packed_function, cached_functions = self._session.functions.pack_function(function, definitions)
        check_call_size(packed_function, rows)
        key, schedule = get_function_key(function), self._check_schedule
        memoized_results = hash_memoized_results(cached_functions)
        if max_unit_seconds := schedule.count_call(key, memoized_results):
            column = make_argument_column([rows]) if kind == CallKind.SUBMITTED else rows
            call = self._session.describe_call(packed_function, [column])
            self._dispatcher.open_pool(call, kind)
            check = future._script_check = ScriptCheck(
                self._session, function, call, max_unit_seconds, resources
            )
            schedule.begin_check(key, memoized_results)

            def end_check(future: Any) -> None:
                check.close()
                del future._script_check
                schedule.end_check(key, check)

            future.add_done_callback(end_check)
        self._dispatcher.add_call(future, packed_function, rows, kind, resources)

    def _show_progress(self, future: MapFuture) -> None:
        progress_bar = ProgressBar(len(future.values))
        try:
            while concurrent.futures.wait([future], PROGRESS_SECONDS).not_done:
                progress_bar.update(future.saved_count, len(future.failures), has_ended=False)
            progress_bar.update(future.saved_count, len(future.failures), has_ended=True)
        finally:
            progress_bar.close()


class PoolView:
    """The result of Pool.with_options. Its methods are like those of the Pool."""

    def __init__(self, pool: Pool, resources: ResourceTexts) -> None:
        self._pool, self._resources = pool, resources

    def with_options(self, **options: Unpack[ResourceOptions]) -> PoolView:
        if unknown_names := options.keys() - ResourceOptions.__annotations__.keys():
            raise TypeError(f"with_options() got an unexpected keyword argument {min(unknown_names)!r}")
        return PoolView(self._pool, self._resources | parse_constants(self._pool._session.client, options))

    def submit(
        self, function: Callable[..., Result], /, *arguments: Any, **keywords: Any
    ) -> concurrent.futures.Future[Result]:
        return self._pool._submit(self._resources, function, arguments, keywords)

    def map(
        self,
        function: Callable[..., Result],
        *iterables: Iterable[Any],
        timeout: float | None = None,
        chunksize: int | None = None,
    ) -> list[Result]:
        return self._pool._map(self._resources, function, iterables, timeout)

    def starmap(self, function: Callable[..., Result], iterable: Iterable[Iterable[Any]]) -> list[Result]:
        return self.map(function, *transpose_rows(iterable))
