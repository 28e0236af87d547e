"""A worker: calls the user's function for each unit."""

from __future__ import annotations

import ctypes
import errno
import json
import pickle
import sys
import traceback
from typing import Any, NoReturn

from ._fields import choose_stored_schema, prepare_result
from ._function.unpacking import unpack_function
from ._library import ComputeFunction, PrepareFunction, check_status, library
from ._pickling import PICKLED_SCHEMA, format_exception_line, pickle_result, share_script_definitions
from ._values import (
    BYTES,
    Encoder,
    Schema,
    make_decoder,
    make_encoder,
    parse_schema,
)

# The library keeps 16 KiB of a message, and the end of a traceback matters most.
MAX_TRACEBACK_LENGTH = 12000
MAX_SUMMARY_LENGTH = 1000
HOST_ERROR_NUMBERS = (errno.ENOSPC, errno.EDQUOT)

is_worker = False


def report_exception(error: BaseException, is_returned: bool) -> None:
    """The first line, by which failures are grouped, has the type and message of the exception."""
    summary = f"{type(error).__name__}: {error}".partition("\n")[0]
    frames = error.__traceback__ and error.__traceback__.tb_next
    details = "".join(traceback.format_exception(type(error), error, frames))[-MAX_TRACEBACK_LENGTH:]
    is_host_fault = isinstance(error, OSError) and error.errno in HOST_ERROR_NUMBERS
    exception_line = format_exception_line(error) if is_returned else ""
    message = f"{summary[:MAX_SUMMARY_LENGTH]}\n{details}{exception_line}".replace("\0", "\\0").encode(
        errors="backslashreplace"
    )
    library.mc_python_set_failure(message, is_host_fault)


class Call:
    """The function of one call, with the types of its inputs and results."""

    def __init__(self, header: dict[str, Any], function: Any, shared_inputs: memoryview) -> None:
        self.options = header["options"]
        self.decode_row = make_decoder(parse_schema(self.options["input_schema"]))
        self.is_table = header["is_table"]
        self.shared = make_decoder(parse_schema(self.options["shared_schema"]), False)(shared_inputs, 0)[0]
        self.result_types: dict[Schema, tuple[int, Encoder]] = {}
        self.function = function

    def run_function(self, packed_row: bytes) -> Any:
        row = self.decode_row(packed_row, 0)[0]
        if self.is_table:
            return self.function(**row, **self.shared)
        if self.options["input_schema"][1][0][0] == "item":
            return self.function(row["item"], **self.shared)
        arguments, keywords = pickle.loads(row["arguments"])
        return self.function(*arguments, **keywords, **self.shared)

    def pack_result(self, result: Any) -> tuple[int, bytes]:
        """Returns the index of its type too. A Pool pickles a result that has no typed form."""
        is_declared = self.options["schema"] is not None
        try:
            schema, value = prepare_result(result, self.is_table, is_declared)
            type_index, encode = self.result_types.get(schema) or self.register_result_type(schema)
            return type_index, encode(value)
        except (TypeError, OverflowError, UnicodeError, RecursionError):
            if self.is_table or is_declared:
                raise
        type_index, encode = self.result_types.get(PICKLED_SCHEMA) or self.register_result_type(
            PICKLED_SCHEMA
        )
        return type_index, encode(pickle_result(result))

    def register_result_type(self, schema: Schema) -> tuple[int, Encoder]:
        declared_schema = choose_stored_schema(parse_schema(self.options["schema"]), schema)
        self.result_types[schema] = result_type = (
            self.add_result_type(json.dumps(self.options | {"schema": declared_schema}).encode()),
            make_encoder(BYTES if schema == PICKLED_SCHEMA else declared_schema),
        )
        return result_type

    def add_result_type(self, description: bytes) -> int:
        type_index = ctypes.c_size_t()
        check_status(library.mc_python_register_result_type(description, ctypes.byref(type_index)))
        return type_index.value


class Worker:
    def __init__(self) -> None:
        self.call: Call | None = None
        self.call_arguments: tuple[dict[str, Any], bytes, memoryview]

    def prepare_call(self, header: bytes, function: Any, shared_inputs: Any) -> None:
        self.call = None
        self.call_arguments = json.loads(header), bytes(function[0].get_view()), shared_inputs[0].get_view()

    def compute_result(self, address: int, size: int) -> None:
        try:
            if (call := self.call) is None:
                header, packed_function, shared_inputs = self.call_arguments
                function = unpack_function(packed_function, header["file_change_count"])
                call = self.call = Call(header, function, shared_inputs)
            result = call.run_function(ctypes.string_at(address, size))
            type_index, packed = call.pack_result(result)
            check_status(library.mc_python_set_result(type_index, packed, len(packed)))
        except BaseException as error:
            report_exception(error, is_returned=not self.call_arguments[0]["is_table"])


def run_worker() -> NoReturn:
    global is_worker
    is_worker = True
    # The library ends the process without finalizing the interpreter.
    sys.stdout.reconfigure(line_buffering=True)  # type: ignore[attr-defined]
    share_script_definitions()
    worker = Worker()
    check_status(
        library.mc_python_run_worker(
            PrepareFunction(worker.prepare_call), ComputeFunction(worker.compute_result)
        )
    )
    raise AssertionError("mc_python_run_worker returned")
