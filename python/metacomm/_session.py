"""What metacomm.map and a Pool have in common: the options, the job, and the first call."""

import math
import os
import shutil
import sys
import tempfile
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any, NamedTuple

from . import _worker
from ._columns import Column
from ._function.declarations import parse_declarations
from ._function.packing import PackedFunction
from ._function.process_state import JobState
from ._function_cache import FunctionCache
from ._job import EnclosingJob, LaunchedJob
from ._library import Client
from ._pickling import remove_exception_line, restore_exception
from ._resources import ResourceOptions, ResourceTexts, describe_thread_options, describe_thread_setting
from ._upgrade.translation import open_translator, restore_stored_calls
from ._values import infer_schema, list_strings, make_encoder, parse_declaration
from .errors import Error, RefusedError, UnitsFailedError

# A job that ends without a call's outcomes is started again, since it may have ended just before the call.
MAX_START_COUNT = 2
FIRST_CALL_FILE = f"calls/{0:016x}.call"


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


class Options(ResourceOptions, total=False):
    """The docstring of Pool describes them."""

    output: str | os.PathLike[str] | None
    config: str | os.PathLike[str] | None
    workers: int | None
    shared: Mapping[str, Any] | None
    send: Iterable[str] | None
    per_process: Iterable[str] | None
    result_type: Any
    units: Mapping[str, str] | None
    precision: Mapping[str, float] | None
    store: Mapping[str, str] | None
    unit_timeout: float | str | None
    accept_changes: bool
    recompute: bool
    progress: bool


class PackedCall(NamedTuple):
    """The arguments of ParseCall in the library."""

    header: dict[str, Any]
    parts: list[bytes]


def list_run_arguments(options: Options) -> list[str]:
    """Returns the options of `metacomm run`."""
    config, workers, timeout = options.get("config"), options.get("workers"), options.get("unit_timeout")
    if config is not None and workers is not None:
        raise ValueError("config and workers exclude each other; set the workers of each site in the file")
    arguments = ["--config", os.path.abspath(config)] if config is not None else []
    arguments += ["--workers", str(workers)] if workers is not None else []
    if timeout is not None:
        arguments += ["--unit-timeout", timeout if isinstance(timeout, str) else f"{timeout:f}s"]
    if options.get("recompute") or options.get("accept_changes"):
        arguments.append("--recompute" if options.get("recompute") else "--accept-changes")
    return arguments


class Session:
    def __init__(self, options: Options) -> None:
        if unknown_names := options.keys() - Options.__annotations__.keys():
            raise TypeError(f"got an unexpected keyword argument {min(unknown_names)!r}")
        if _worker.is_worker:
            raise Error('a worker cannot start a job; is the call outside `if __name__ == "__main__":`?')
        if os.environ.get("METACOMM_RANK", "0") != "0":
            os.environ["METACOMM_THREAD_SETTING"] = describe_thread_options(options)
            _worker.run_worker(runs_script=True)
        arguments, precision = list_run_arguments(options), options.get("precision") or {}
        for name, step in precision.items():
            if not 0 < step < math.inf:
                raise ValueError(f"precision[{name!r}] is {step}; expected a positive step")
        result_type, output = options.get("result_type"), options.get("output")
        self.result_options: dict[str, Any] = {
            "schema": None if result_type is None else parse_declaration(result_type),
            "units": dict(options.get("units") or {}),
            "precision": {name: float(step) for name, step in precision.items()},
        }
        for name, store in (options.get("store") or {}).items():
            if store not in ("master", "site", "temporary"):
                raise ValueError(f"store[{name!r}] is {store!r}; expected 'master', 'site' or 'temporary'")
            if store != "master":
                self.result_options.setdefault("store", {})[name] = store
        self.declarations = parse_declarations(options.get("send"), options.get("per_process"))
        self.shared = options.get("shared")
        self.shared_schema, self.shared_inputs = pack_shared_inputs(self.shared)
        self.is_enclosed = "METACOMM_RANK" in os.environ
        self.is_temporary = output is None and not self.is_enclosed
        self.shows_progress = options.get("progress", True) and not self.is_enclosed
        self.job: EnclosingJob | LaunchedJob
        if self.is_enclosed:
            if options.get("unit_timeout") is not None:
                raise ValueError("under `metacomm run`, set unit_timeout in the configuration file")
            self.job = EnclosingJob()
        else:
            directory = tempfile.mkdtemp(prefix="metacomm-") if output is None else os.path.expanduser(output)
            self.job = LaunchedJob(Path(directory).absolute(), arguments)
        self.output_directory = self.job.output_directory
        self.client = Client(self.output_directory)
        self.options, self.script_arguments = options, list(sys.argv)
        self.is_open = self.has_first_resources = False
        self.checked_thread_setting: str | None = None  # Another one starts the check of a resume.

    def open(self) -> None:
        """Takes the output directory from other scripts, before the first call. Later, it has no effect."""
        if self.is_open:
            return
        # `metacomm run` has the directory already, and an earlier master may be frozen.
        self.client.send_request("lock_directory", is_required=not self.is_enclosed)
        try:
            self.read_directory()
        except BaseException:
            self.unlock_directory()
            raise
        self.is_open = True

    def read_directory(self) -> None:
        status = self.job.read_status() if isinstance(self.job, LaunchedJob) else {}
        self.is_detached = bool(status.get("processes"))
        self.recomputes = bool(self.options.get("recompute"))
        if self.is_detached and self.recomputes and not self.client.send_request("run_recomputes")[0]:
            raise self.make_refusal("recompute=True would begin a new revision")
        is_accepted = bool(self.options.get("accept_changes") or self.recomputes) and not self.is_detached
        self.accepts_changes = (
            self.client.send_request("run_accepts_changes")[0] if self.is_enclosed else is_accepted
        )
        # After a reboot of this host, a run without an exit status may still be waiting on other hosts.
        is_unfinished = status.get("exit_status", 0) is None
        self.must_start = self.is_detached or is_unfinished or self.accepts_changes or self.is_enclosed
        if not self.is_detached:
            self.client.send_request("discard_unstarted_call")
        if not self.is_enclosed:
            self.job.environment = dict(os.environ)
        first_call_path = self.output_directory / FIRST_CALL_FILE
        is_empty = not self.must_start and not first_call_path.exists()
        if is_empty and isinstance(self.job, LaunchedJob):
            self.must_start = restore_stored_calls(self.client, self.job, first_call_path)
        shared_strings = list_strings(dict(self.shared or {}))
        job_state = JobState(
            self.job.working_directory,
            self.job.environment,
            self.script_arguments,
            shared_strings,
            self.declarations,
        )
        self.translator = open_translator(self.client, self.output_directory, job_state)
        self.functions = FunctionCache(job_state)
        self.has_earlier_calls = first_call_path.exists()
        self.check_command_line()

    def make_refusal(self, message: str) -> RefusedError:
        """Adds the reason if the options have not accepted a change."""
        if self.is_detached and (self.recomputes or self.options.get("accept_changes")):
            message += (
                ". The job of an earlier script is still running, and keeps its revision; first end it with "
                f"`metacomm cancel {self.output_directory}`"
            )
        return RefusedError(message)

    def check_command_line(self) -> None:
        """A stored call keeps the arguments of its script, and only its results show that it parses them."""
        if self.has_earlier_calls and self.functions.update_records(
            self.client.send_request("list_parsed_arguments")[0]
        ):
            advice = "repeat the call" if self.recomputes else "add recompute=True"
            raise self.make_refusal(
                f"the call in {self.output_directory} differs in: sys.argv. Use another output directory, or "
                f"{advice} to compute the saved results again"
            )

    def unlock_directory(self) -> None:
        self.client.send_request("unlock_directory")

    def handle_master_start(self) -> None:
        """A later start of the job must not discard the results of this script."""
        if isinstance(self.job, LaunchedJob) and "--recompute" in self.job.options:
            self.job.options.remove("--recompute")

    def check_shared_inputs(self) -> None:
        if self.shared is not None and pack_shared_inputs(self.shared) != (
            self.shared_schema,
            self.shared_inputs,
        ):
            raise ValueError(
                "shared has changed since the Pool was created, and it is sent only once; pass values "
                "that change in the items, or in a global variable"
            )

    def describe_call(
        self, function: PackedFunction, columns: list[Column], is_table: bool = False
    ) -> PackedCall:
        header = {
            "row_count": columns[0].row_count,
            "is_table": is_table,
            "code_digests": function.digests,
            "function_name": function.name,
            "has_variable_values": any(function.environment.values()),
            "has_undigested_variables": any(
                f"environment variable {name}" not in function.digests for name in function.environment
            ),
            "clearing_id": function.clearing_id,
            "options": {
                "input_schema": ("record", tuple((column.name, column.schema) for column in columns)),
                "shared_schema": self.shared_schema,
                **self.result_options,
            },
        }
        call = PackedCall(header, [function.data, self.shared_inputs, *(column.data for column in columns)])
        if self.translator:
            self.translator.translate_call(*call)
        return call

    def send_call(self, operation: str, call: PackedCall, **fields: Any) -> tuple[Any, bytearray]:
        return self.client.send_request(operation, call.parts, call=call.header, **fields)

    def store_first_call(self, call: PackedCall, is_sequential: bool) -> bool:
        """Returns whether it has replaced the stored one."""
        recomputes = self.client.send_request("run_recomputes")[0] if self.is_enclosed else self.recomputes
        fields = {
            "is_sequential": is_sequential,
            "accepts_changes": self.accepts_changes,
            "recomputes": recomputes,
        }
        try:
            return self.send_call("store_first_call", call, **fields)[0]
        except RefusedError as error:
            error.args = self.make_refusal(str(error)).args
            raise

    def set_first_resources(self, classes: list[ResourceTexts]) -> None:
        """A resume is checked if the first call has other cores or nodes. A later call has no effect."""
        if self.has_first_resources:
            return
        self.has_first_resources, setting = True, describe_thread_setting(classes)
        if isinstance(self.job, LaunchedJob):
            self.checked_thread_setting = self.job.thread_setting = setting
        elif setting == describe_thread_options(self.options):
            self.checked_thread_setting = setting

    def compute_thread_key(self, resources: ResourceTexts) -> int:
        """Returns CallRecord::thread_key of the library."""
        setting = describe_thread_setting([resources])
        return 0 if setting == self.checked_thread_setting else int(setting or "0", 16) | 1

    def start_job(self, start_count: int) -> None:
        """Raises the error of the previous job. `start_count` jobs have brought no outcome."""
        if error := self.job.wait_for_end():
            raise error
        if start_count >= MAX_START_COUNT:
            raise RefusedError(f"the job in {self.output_directory} ends without running this call")
        self.job.start()

    def close(self) -> None:
        self.job.stop()
        self.unlock_directory()
        if self.is_temporary:
            shutil.rmtree(self.output_directory, ignore_errors=True)
