"""metacomm.map and metacomm.Pool."""

from __future__ import annotations

import atexit
import ctypes
import json
import math
import numbers
import os
import shutil
import tempfile
import threading
import time
import weakref
from collections.abc import Callable, Iterable, Mapping
from pathlib import Path
from typing import Any, TypeVar

from . import _worker
from ._columns import Column, pack_column, pack_table, store_table_index
from ._function.modules import FileCache
from ._function.packing import FunctionPacker
from ._job import EnclosingJob, LaunchedJob
from ._library import ERROR_CORRUPTION, Buffer, check_status, library, make_buffers
from ._progress import ProgressBar
from ._values import infer_schema, list_strings, make_decoder, make_encoder, parse_declaration, parse_schema
from .errors import Error, RefusedError, UnitsFailedError
from .results import Results

Item = TypeVar("Item")
Result = TypeVar("Result")
# A job that ends without a call's outcomes is started again, since it may have ended just before the call.
MAX_START_COUNT = 2


def make_failure_error(failures: dict[int, str], unit_count: int, directory: Path) -> UnitsFailedError:
    unit_id = min(failures)
    return UnitsFailedError(
        f"{len(failures)} of {unit_count} units failed. `metacomm failures {directory}` shows the causes, "
        f"and `metacomm retry {directory}` clears them. Unit {unit_id}: {failures[unit_id]}",
        failures,
    )


def pack_shared_inputs(shared: Mapping[str, Any] | None) -> tuple[Any, bytes]:
    schema = infer_schema(dict(shared)) if shared else ("record", ())
    return schema, make_encoder(schema)(shared)


def read_file_stamp(path: Path) -> tuple[int, int] | None:
    try:
        status = path.stat()
    except FileNotFoundError:
        return None
    return status.st_ino, status.st_mtime_ns


class Pool:
    """Persistent workers for repeated calls of `map`, such as the generations of a calibration.

    Every call is durable. A program that is started again with the same `output` gets the stored results of
    the calls that it repeats, and goes on from the first unfinished one.

    Args:
        output: The output directory. Without one, a temporary directory is used, and nothing can be resumed.
        config: The TOML file with the sites.
        workers: The number of local workers, without `config`. Default: one for each processor.
        shared: Keyword arguments for every unit, which are sent once to each site. Arrays are read-only.
        result_type: A dtype, `str`, `bytes`, a pair `(dtype, shape)`, or a dict of them. The shape `None` is
            one dimension of variable length. Default: the type that the lowest successful unit returns.
        units: The physical units of result fields, for exports.
        precision: The step to which each of these result fields is rounded.
        unit_timeout: Seconds, or a duration such as "10m", after which an attempt counts as failed.
        accept_changes: Goes on as a new revision if the function or the shared inputs have changed.
        progress: Whether to show a progress bar on standard error.

    Under `metacomm run`, that command's options replace `output`, `config` and `workers`.
    """

    def __init__(
        self,
        *,
        output: str | os.PathLike[str] | None = None,
        config: str | os.PathLike[str] | None = None,
        workers: int | None = None,
        shared: Mapping[str, Any] | None = None,
        result_type: Any = None,
        units: Mapping[str, str] | None = None,
        precision: Mapping[str, float] | None = None,
        unit_timeout: float | str | None = None,
        accept_changes: bool = False,
        progress: bool = True,
    ) -> None:
        if _worker.is_worker:
            raise Error('a worker cannot start a job; is the call outside `if __name__ == "__main__":`?')
        if os.environ.get("METACOMM_RANK", "0") != "0":
            _worker.run_worker()
        if config is not None and workers is not None:
            raise ValueError(
                "config and workers exclude each other; set the workers of each site in the file"
            )
        for name, step in (precision or {}).items():
            if not 0 < step < math.inf:
                raise ValueError(f"precision[{name!r}] is {step}; expected a positive step")
        self._result_options = {
            "schema": None if result_type is None else parse_declaration(result_type),
            "units": dict(units or {}),
            "precision": {name: float(step) for name, step in (precision or {}).items()},
        }
        self._shared = shared
        self._shared_schema, self._shared_inputs = pack_shared_inputs(shared)
        self._shows_progress = progress
        self._accepts_changes = accept_changes
        self._is_temporary = False
        self._job: EnclosingJob | LaunchedJob
        if "METACOMM_RANK" in os.environ:
            if unit_timeout is not None:
                raise ValueError("under `metacomm run`, set unit_timeout in the configuration file")
            self._job = EnclosingJob()
            self._accepts_changes = self._job.accepts_changes()
            self._shows_progress = False
        else:
            options = ["--config", os.path.abspath(config)] if config is not None else []
            options += ["--workers", str(workers)] if workers is not None else []
            options += ["--accept-changes"] if accept_changes else []
            if unit_timeout is not None:
                options += [
                    "--unit-timeout",
                    unit_timeout if isinstance(unit_timeout, str) else f"{unit_timeout:f}s",
                ]
            self._is_temporary = output is None
            directory = tempfile.mkdtemp(prefix="metacomm-") if output is None else os.path.expanduser(output)
            self._job = LaunchedJob(Path(directory).absolute(), options)
        self._client = ctypes.c_void_p()
        check_status(library.mc_python_open_client(bytes(self.output_directory), ctypes.byref(self._client)))
        weakref.finalize(self, library.mc_python_close_client, self._client).atexit = False
        if self._job.is_detached_job_running():
            self._accepts_changes = False
        else:
            check_status(library.mc_python_discard_unstarted_calls(self._client))
        self._unit_count = 0
        self._file_cache: FileCache = {}
        self._lock = threading.Lock()
        self._is_closed = self._is_interrupted = False
        self._process_id = os.getpid()
        atexit.register(self.close)

    @property
    def output_directory(self) -> Path:
        return self._job.output_directory

    def map(
        self, function: Callable[..., Result], iterable: Iterable[Item], chunksize: int | None = None
    ) -> list[Result]:
        """Returns `[function(item) for item in iterable]`, or raises UnitsFailedError.

        The items must have one type. `chunksize` is ignored, since batches are sized by measurement.
        """
        if chunksize is not None and not isinstance(chunksize, numbers.Integral):
            raise TypeError(
                f"chunksize has the type {type(chunksize).__name__}; Pool.map takes only one iterable"
            )
        column = pack_column(
            "item",
            iterable if hasattr(iterable, "shape") and not hasattr(iterable, "columns") else list(iterable),
        )
        if column.row_count == 0:
            return []
        with self._lock:
            if pack_shared_inputs(self._shared) != (self._shared_schema, self._shared_inputs):
                raise ValueError(
                    "shared has changed since the Pool was created, and it is sent only once; pass values "
                    "that change in the items, or in a global variable"
                )
            first_unit_id = self._run_call(function, [column])
            schema, buffer = self._read_outcomes(first_unit_id, column.row_count, reads_values=True)
            decode, offset, results = make_decoder(schema), 0, []
            for _ in range(column.row_count):
                result, offset = decode(buffer, offset)
                results.append(result)
        return results

    def close(self) -> None:
        """Ends the job. It is also called at the end of a `with` block, and at exit."""
        if self._is_closed or self._process_id != os.getpid():
            return
        self._is_closed = True
        atexit.unregister(self.close)
        try:
            if not self._is_interrupted:
                if self._job.is_running() and self.output_directory.exists():
                    check_status(library.mc_python_set_closed(self._client, True))
                # A refusal can come after a call has been answered from the log.
                if isinstance(error := self._job.wait_for_end(), RefusedError):
                    raise error
        finally:
            self._job.stop()
            if self._is_temporary:
                shutil.rmtree(self.output_directory, ignore_errors=True)

    def __enter__(self) -> Pool:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _run_call(self, function: Callable[..., Any], columns: list[Column], table: Any = None) -> int:
        """Returns the call's first unit id once each of its units has an outcome."""
        if self._is_closed:
            raise ValueError("the pool is closed")
        packer = FunctionPacker(function, self._file_cache)
        first_unit_id, row_count = self._unit_count, columns[0].row_count
        packed_function = packer.pack(self._job.working_directory, list_strings(dict(self._shared or {})))
        header = {
            "first_unit_id": first_unit_id,
            "row_count": row_count,
            "is_table": table is not None,
            "code_digests": packed_function.digests,
            "file_digests": {},
            "options": {
                "input_schema": ("record", [(column.name, column.schema) for column in columns]),
                "shared_schema": self._shared_schema,
                **self._result_options,
            },
        }
        parts = [packed_function.data, self._shared_inputs, *(column.data for column in columns)]
        path = self.output_directory / "calls" / f"{first_unit_id:016x}.call"

        def store_call(accepts_changes: bool) -> None:
            encoded_header, part_count = json.dumps(header).encode(), ctypes.c_size_t(len(parts))
            check_status(
                library.mc_python_store_call(
                    self._client, encoded_header, make_buffers(parts), part_count, accepts_changes
                )
            )

        store_call(self._accepts_changes)
        if table is not None:
            store_table_index(self.output_directory, table)
        stamp = read_file_stamp(path)

        def check_stored_call() -> None:
            """A master that has taken over on another host replaces the file if its call differs."""
            nonlocal stamp
            if (current_stamp := read_file_stamp(path)) in (stamp, None):
                return
            stamp = current_stamp
            try:
                store_call(accepts_changes=False)
            except Error:
                self._job.detach()
                raise

        self._is_interrupted = True
        try:
            self._wait_for_outcomes(first_unit_id, row_count, check_stored_call)
        except BaseException:
            self._job.stop()
            raise
        self._is_interrupted = False
        self._unit_count += row_count
        return first_unit_id

    def _start_job(self) -> None:
        check_status(library.mc_python_set_closed(self._client, False))
        self._job.start()

    def _wait_for_outcomes(self, first_unit_id: int, unit_count: int, check_call: Callable[[], None]) -> None:
        progress_bar = ProgressBar(unit_count) if self._shows_progress else None
        start_time, start_count, reply = time.monotonic(), 0, Buffer()
        unit_range = ctypes.c_uint64(first_unit_id), ctypes.c_uint64(unit_count)
        if isinstance(self._job, EnclosingJob) and first_unit_id == 0:
            self._start_job()
        try:
            while True:
                was_running, poll_time = self._job.is_running(), time.monotonic()
                status = library.mc_python_get_progress(self._client, *unit_range, ctypes.byref(reply))
                check_call()
                # A master repairs a damaged log from its replicas, or else stops and names the damage.
                if status != ERROR_CORRUPTION:
                    check_status(status)
                    progress = reply.parse_json()
                    if progress_bar:
                        progress_bar.update(**progress)
                    if progress["has_ended"]:
                        return
                if not was_running:
                    if error := self._job.wait_for_end():
                        raise error
                    if (start_count := start_count + 1) > MAX_START_COUNT:
                        check_status(status)
                        raise RefusedError(
                            f"the job in {self.output_directory} ends without running this call"
                        )
                    self._start_job()
                # Polling delays the call by at most 0.5%, and takes at most a fifth of a processor.
                now = time.monotonic()
                time.sleep(min(max((now - start_time) / 200, (now - poll_time) * 4, 0.0005), 0.25))
        finally:
            if progress_bar:
                progress_bar.close()

    def _read_outcomes(
        self, first_unit_id: int, unit_count: int, reads_values: bool
    ) -> tuple[Any, memoryview]:
        """Returns the schema and the packed values of the results. Raises UnitsFailedError."""
        reply = (Buffer * 2)()
        unit_range = ctypes.c_uint64(first_unit_id), ctypes.c_uint64(unit_count)
        check_status(library.mc_python_read_outcomes(self._client, *unit_range, reads_values, reply))
        outcomes = reply[0].parse_json()
        if failures := dict(outcomes["failures"]):
            raise make_failure_error(failures, unit_count, self.output_directory)
        return parse_schema(outcomes["schema"]), reply[1].get_view()


def map(
    function: Callable[..., Any],
    table: Any,
    *,
    output: str | os.PathLike[str] | None = None,
    config: str | os.PathLike[str] | None = None,
    workers: int | None = None,
    shared: Mapping[str, Any] | None = None,
    result_type: Any = None,
    units: Mapping[str, str] | None = None,
    precision: Mapping[str, float] | None = None,
    unit_timeout: float | str | None = None,
    accept_changes: bool = False,
    progress: bool = True,
) -> Results:
    """Calls `function(**row)` for each row of `table`, and saves each result durably in `output`.

    `table` is a dict of columns, a DataFrame, a structured array or a list of dicts. The function returns a
    number, a str, an array, or a dict of them. A repeated call resumes the run. The other arguments are those
    of Pool.

    Raises:
        UnitsFailedError: Some units failed in every attempt. Its attribute `results` has the others.
        RefusedError: `output` belongs to another table or function.
        StoppedError: The job was cancelled, or an error stopped it.
    """
    if output is None and "METACOMM_RANK" not in os.environ:
        raise TypeError("metacomm.map needs the argument output, the directory for the results")
    with Pool(
        output=output,
        config=config,
        workers=workers,
        shared=shared,
        result_type=result_type,
        units=units,
        precision=precision,
        unit_timeout=unit_timeout,
        accept_changes=accept_changes,
        progress=progress,
    ) as pool:
        columns = pack_table(table)
        if repeated_names := {column.name for column in columns} & set(shared or ()):
            raise ValueError(f"{min(repeated_names)!r} is both a column and a shared input")
        pool._run_call(function, columns, table)
    results = Results(pool.output_directory)
    try:
        pool._read_outcomes(0, columns[0].row_count, reads_values=False)
    except UnitsFailedError as error:
        error.results = results
        raise
    return results
