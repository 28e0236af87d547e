"""A worker: calls the user's function for each unit."""

import ctypes
import errno
import importlib.machinery
import json
import os
import sys
import traceback
from collections.abc import Callable
from typing import Any, NoReturn

from ._checkpoints import loaded_digests
from ._fields import choose_stored_schema, prepare_result, widen_rounded_fields
from ._function import command_line, loading
from ._function.class_attributes import record_class_attributes
from ._function.modules import source_finder
from ._function.process_version import ProcessVersion
from ._function.unpacking import unpack_function
from ._library import (
    ComputeFunction,
    PrepareFunction,
    ReplaceFunction,
    VariableFunction,
    check_status,
    library,
)
from ._pickling import PICKLED_SCHEMA, format_exception_line, pickle_value, share_script_definitions
from ._shared_inputs import make_copier
from ._source_lines import exempt_source_lines
from ._template import write_template_request
from ._values import BYTES, Encoder, Schema, make_decoder, make_encoder, parse_schema

# The library keeps 16 KiB of a message, and the end of a traceback matters most.
MAX_DETAILS_LENGTH = 15000
MAX_SUMMARY_LENGTH = 1000
HOST_ERROR_NUMBERS = (errno.ENOSPC, errno.EDQUOT)
# The library describes a type in up to 4 MiB, and stores each new one.
MAX_SCHEMA_LENGTH = 1 << 20

is_worker = False


def report_exception(error: BaseException, is_returned: bool) -> None:
    """The first line, by which failures are grouped, has the type and message of the exception."""
    summary = f"{type(error).__name__}: {error}".partition("\n")[0]
    frames = error.__traceback__ and error.__traceback__.tb_next
    is_host_fault = isinstance(error, OSError) and error.errno in HOST_ERROR_NUMBERS
    exception_line = format_exception_line(error) if is_returned else ""
    details = "".join(traceback.format_exception(type(error), error, frames)) + exception_line
    parts = [text.replace("\0", "\\0").encode(errors="backslashreplace") for text in (summary, details)]
    message = parts[0][:MAX_SUMMARY_LENGTH] + b"\n" + parts[1][-MAX_DETAILS_LENGTH:]
    library.mc_python_set_failure(message.decode(errors="ignore").encode(), is_host_fault)


def register_result_type(description: bytes) -> int:
    type_index = ctypes.c_size_t()
    check_status(library.mc_python_register_result_type(description, ctypes.byref(type_index)))
    return type_index.value


class Call:
    """The function of one call, with its types. `identify_type` takes the argument of ParseResultType."""

    def __init__(
        self, header: dict[str, Any], function: Any, shared_inputs: memoryview, identify_type: Any
    ) -> None:
        self.options = header["options"]
        self.decode_row = make_decoder(parse_schema(self.options["input_schema"]))
        self.is_table = header["is_table"]
        shared = make_decoder(parse_schema(self.options["shared_schema"]), False)(shared_inputs, 0)[0]
        self.copy_shared: Any = make_copier(dict(shared))
        self.result_types: dict[Schema, tuple[Any, Encoder]] = {}
        self.function, self.identify_type = function, identify_type
        self.arguments = command_line.ObservedArguments(sys.argv)
        self.command_line_record = ""

    def observe_command_line(self) -> None:
        if loading.call_digests and command_line.DIGEST_NAME not in loading.call_digests:
            sys.argv = self.arguments
            self.command_line_record = command_line.make_record(loading.call_digests, sys.argv)

    def run_function(self, packed_row: bytes) -> Any:
        row = self.decode_row(packed_row, 0)[0]
        if self.is_table:
            return self.function(**row, **self.copy_shared())
        if self.options["input_schema"][1][0][0] == "item":
            return self.function(row["item"], **self.copy_shared())
        arguments, keywords = loading.load_pickle(row["arguments"])
        return self.function(*arguments, **keywords, **self.copy_shared())

    def pack_result(self, result: Any) -> tuple[Any, bytes]:
        """Returns the identity of its type too. A Pool pickles a result that has no typed form."""
        if self.arguments.is_parsed and "command_line" not in self.options:
            self.options = self.options | {"command_line": self.command_line_record}
            self.result_types.clear()
        is_declared = self.options["schema"] is not None
        try:
            schema, value = prepare_result(result, self.is_table, is_declared)
            return self.encode_result(schema, value)
        except (TypeError, OverflowError, UnicodeError, RecursionError):
            if self.is_table or is_declared:
                raise
        return self.encode_result(PICKLED_SCHEMA, pickle_value(result, is_result=True))

    def encode_result(self, schema: Schema, value: Any) -> tuple[Any, bytes]:
        if (result_type := self.result_types.get(schema)) is None:
            stored_schema = choose_stored_schema(parse_schema(self.options["schema"]), schema)
            stored_schema = widen_rounded_fields(stored_schema, self.options["precision"])
            description = json.dumps(self.options | {"schema": stored_schema}).encode()
            if not (self.is_table or self.options["schema"]) and len(json.dumps(schema)) > MAX_SCHEMA_LENGTH:
                raise TypeError(f"the description of the result's type exceeds {MAX_SCHEMA_LENGTH} bytes")
            result_type = self.result_types[schema] = (
                self.identify_type(description),
                make_encoder(BYTES if schema == PICKLED_SCHEMA else stored_schema),
            )
        return result_type[0], result_type[1](value)


def execute_row(
    header: dict[str, Any], function: Any, shared_inputs: bytes, row: bytes
) -> tuple[bytes, bytes]:
    """Outside a worker: returns the description of the result's type, and its bytes."""
    call = Call(header, function, memoryview(shared_inputs), lambda description: description)
    return call.pack_result(call.run_function(row))


class Worker:
    def __init__(self) -> None:
        self.version = ProcessVersion()
        self.call: Call | None = None
        self.call_arguments: tuple[dict[str, Any], bytes, memoryview]

    def prepare_call(self, header: bytes, function: Any, shared_inputs: Any) -> None:
        self.call = None
        self.call_arguments = json.loads(header), bytes(function[0].get_view()), shared_inputs[0].get_view()

    def compute_result(self, address: int, size: int) -> None:
        try:
            if (call := self.call) is None:
                header, packed_function, shared_inputs = self.call_arguments
                if not self.version.add_package(package := loading.load_pickle(packed_function)):
                    return check_status(library.mc_python_replace_process())
                function = unpack_function(package)
                if not header["is_table"]:  # Only a Pool returns objects.
                    record_class_attributes(package.used_names)
                call = self.call = Call(header, function, shared_inputs, register_result_type)
                call.observe_command_line()
            loaded_digests.clear()
            result = call.run_function(ctypes.string_at(address, size))
            type_index, packed = call.pack_result(result)
            check_status(library.mc_python_set_result(type_index, packed, len(packed)))
        except BaseException as error:
            report_exception(error, is_returned=not self.call_arguments[0]["is_table"])


def mark_module_search(search: Callable[..., Any]) -> Callable[..., Any]:
    def search_modules(*arguments: Any, **keywords: Any) -> Any:
        is_outermost = library.mc_python_begin_module_search()
        try:
            return search(*arguments, **keywords)
        finally:
            if is_outermost:
                library.mc_python_end_module_search()

    return search_modules


def mark_module_searches() -> None:
    """They list the script's directory, where a new file must not count as a change."""
    path_finder: Any = importlib.machinery.PathFinder
    find_distributions = path_finder.find_distributions
    path_finder.find_spec = staticmethod(mark_module_search(path_finder.find_spec))
    path_finder.find_distributions = staticmethod(
        mark_module_search(
            lambda *arguments, **keywords: iter(list(find_distributions(*arguments, **keywords)))
        )
    )
    vars(source_finder)["find_spec"] = mark_module_search(source_finder.find_spec)


def chain_signal_handlers() -> None:
    """Without the observer, the worker learns of a signal only if its handler precedes Python's."""
    module: Any = sys.modules["_signal"]
    set_handler = module.signal

    def set_chained_handler(number: int, handler: Any) -> Any:
        mask = module.pthread_sigmask(module.SIG_BLOCK, [number])
        try:
            return set_handler(number, handler)
        finally:
            library.mc_python_chain_signal_handlers()
            module.pthread_sigmask(module.SIG_SETMASK, mask)

    module.signal = set_chained_handler


def set_variable(name: bytes, value: bytes | None) -> None:
    """os.environ is a copy, which lacks what the library sets for a unit's resources."""
    if value is None:
        os.environb.pop(name, None)
    else:
        os.environb[name] = value


def run_worker(runs_script: bool) -> NoReturn:
    global is_worker
    is_worker = True
    # The library ends the process without finalizing the interpreter.
    sys.stdout.reconfigure(line_buffering=True)  # type: ignore[attr-defined]
    share_script_definitions()
    mark_module_searches()
    chain_signal_handlers()
    exempt_source_lines()
    worker = Worker()
    callbacks = (
        PrepareFunction(worker.prepare_call),
        ComputeFunction(worker.compute_result),
        ReplaceFunction(write_template_request if not runs_script else lambda: None),
        VariableFunction(set_variable),
    )
    check_status(library.mc_python_run_worker(*callbacks, runs_script))
    raise AssertionError("mc_python_run_worker returned")
