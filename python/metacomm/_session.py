"""What metacomm.map and a Pool have in common: the options, the job, and the first call."""

from __future__ import annotations

import ctypes
import json
import math
import os
import shutil
import tempfile
import weakref
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from . import _worker
from ._columns import Column
from ._function.packing import PackedFunction
from ._function_cache import FunctionCache
from ._job import EnclosingJob, LaunchedJob
from ._library import check_status, library, make_buffers
from ._pickling import remove_exception_line, restore_exception
from ._values import infer_schema, list_strings, make_encoder, parse_declaration
from .errors import Error, RefusedError, UnitsFailedError

# A job that ends without a call's outcomes is started again, since it may have ended just before the call.
MAX_START_COUNT = 2


def make_failure_error(messages: dict[int, str], unit_count: int, directory: Path) -> UnitsFailedError:
    failures = {unit_id: remove_exception_line(messages[unit_id]) for unit_id in sorted(messages)}
    unit_id = min(failures)
    error = UnitsFailedError(
        f"{len(failures)} of {unit_count} units failed. `metacomm failures {directory}` shows the causes, "
        f"and `metacomm retry {directory}` clears them. Unit {unit_id}: {failures[unit_id]}",
        failures,
    )
    error.__cause__ = restore_exception(messages[unit_id])
    return error


def pack_shared_inputs(shared: Mapping[str, Any] | None) -> tuple[Any, bytes]:
    schema = infer_schema(dict(shared)) if shared else ("record", ())
    return schema, make_encoder(schema)(shared)


class Session:
    """The arguments are those of Pool."""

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
        recompute: bool = False,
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
        self.result_options = {
            "schema": None if result_type is None else parse_declaration(result_type),
            "units": dict(units or {}),
            "precision": {name: float(step) for name, step in (precision or {}).items()},
        }
        self.shared = shared
        self.shared_schema, self.shared_inputs = pack_shared_inputs(shared)
        self.shows_progress = progress
        self.accepts_changes = accept_changes or recompute
        self.is_temporary = False
        self.job: EnclosingJob | LaunchedJob
        if "METACOMM_RANK" in os.environ:
            if unit_timeout is not None:
                raise ValueError("under `metacomm run`, set unit_timeout in the configuration file")
            self.job = EnclosingJob()
            self.accepts_changes = self.job.accepts_changes()
            self.shows_progress = False
        else:
            options = ["--config", os.path.abspath(config)] if config is not None else []
            options += ["--workers", str(workers)] if workers is not None else []
            options += ["--recompute"] if recompute else ["--accept-changes"] if accept_changes else []
            if unit_timeout is not None:
                options += [
                    "--unit-timeout",
                    unit_timeout if isinstance(unit_timeout, str) else f"{unit_timeout:f}s",
                ]
            self.is_temporary = output is None
            directory = tempfile.mkdtemp(prefix="metacomm-") if output is None else os.path.expanduser(output)
            self.job = LaunchedJob(Path(directory).absolute(), options)
        self.output_directory = self.job.output_directory
        self.functions = FunctionCache(self.job.working_directory, list_strings(dict(shared or {})))
        self.client = ctypes.c_void_p()
        check_status(library.mc_python_open_client(bytes(self.output_directory), ctypes.byref(self.client)))
        weakref.finalize(self, library.mc_python_close_client, self.client).atexit = False
        self.is_detached = self.job.is_detached_job_running()
        if self.is_detached:
            self.accepts_changes = False
        else:
            check_status(library.mc_python_discard_unstarted_call(self.client))

    def check_shared_inputs(self) -> None:
        if pack_shared_inputs(self.shared) != (self.shared_schema, self.shared_inputs):
            raise ValueError(
                "shared has changed since the Pool was created, and it is sent only once; pass values "
                "that change in the items, or in a global variable"
            )

    def describe_call(
        self, function: PackedFunction, columns: list[Column], is_table: bool = False
    ) -> tuple[Any, ...]:
        """Returns the library's arguments for a call: its header, its parts and their count."""
        header = {
            "row_count": columns[0].row_count,
            "is_table": is_table,
            "code_digests": function.digests,
            "options": {
                "input_schema": ("record", [(column.name, column.schema) for column in columns]),
                "shared_schema": self.shared_schema,
                **self.result_options,
            },
        }
        parts = [function.data, self.shared_inputs, *(column.data for column in columns)]
        return json.dumps(header).encode(), make_buffers(parts), ctypes.c_size_t(len(parts))

    def store_first_call(self, call: tuple[Any, ...], is_sequential: bool) -> bool:
        """`call` is from describe_call. Returns whether it has replaced the stored one."""
        is_replaced = ctypes.c_int()
        check_status(
            library.mc_python_store_first_call(
                self.client, *call, is_sequential, self.accepts_changes, ctypes.byref(is_replaced)
            )
        )
        return bool(is_replaced)

    def start_job(self, start_count: int) -> None:
        """Raises the error of the previous job. `start_count` jobs have brought no outcome."""
        if error := self.job.wait_for_end():
            raise error
        if start_count >= MAX_START_COUNT:
            raise RefusedError(f"the job in {self.output_directory} ends without running this call")
        self.job.start()

    def close(self) -> None:
        self.job.stop()
        if self.is_temporary:
            shutil.rmtree(self.output_directory, ignore_errors=True)
