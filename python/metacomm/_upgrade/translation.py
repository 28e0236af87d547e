"""Gives a repeated call the digests, types and arguments under which a release up to 0.3.0 has stored it.

The log cannot be rewritten, so DIR/converted_calls maps each call's current form to its stored one.
"""

import contextlib
import json
import os
import pickle
from pathlib import Path
from typing import Any

from .._function import command_line
from .._function.modules import compute_digest
from .._function.process_state import JobState
from .._job import LaunchedJob
from .._library import Client
from .._new_interpreter import call_in_new_interpreter
from .._values import BYTES, make_encoder
from .conversion import (
    Conversion,
    ConvertedFunction,
    convert_calls,
    decode_argument_rows,
    has_pickled_arguments,
)

RUN_FILE = "run_id.json"
CONVERSION_FILE = "converted_calls"


def remove_index_names(schema: Any) -> Any:
    """Returns the schema that those releases had for the same packed values."""
    if not isinstance(schema, tuple):
        return schema
    if len(schema) == 3 and schema[0] == "adapted" and schema[2][0] == "DataArray":
        schema = *schema[:2], ("DataArray",)
    return tuple(map(remove_index_names, schema))


class CallTranslator:
    def __init__(self, conversion: Conversion, arguments: list[str]) -> None:
        self.schemas, self.arguments = conversion.schemas, repr(arguments[1:])
        # A value that has been unpickled may have another digest than the original, even by equal rules.
        self.converted_digests = {
            (name, function.stored_digests.get(name)): digest
            for function in conversion.functions
            for name, digest in function.digests.items()
            if digest != function.stored_digests.get(name)
        }
        self.functions: dict[Any, ConvertedFunction] = {}
        for function in conversion.functions:
            known_function = self.functions.setdefault(
                self.make_key(function.arguments, function.digests), function
            )
            if known_function.stored_digests == function.stored_digests:
                known_function.rows.update(function.rows)

    def make_key(self, arguments: str, digests: dict[str, str]) -> Any:
        return arguments, frozenset(
            (item[0], self.converted_digests.get(item, item[1])) for item in digests.items()
        )

    def translate_call(self, header: dict[str, Any], parts: list[bytes]) -> None:
        """Changes both. Those releases did not record whether a function parses sys.argv, so that counts."""
        digests, options = dict(header["code_digests"]), header["options"]
        arguments = digests.pop(command_line.DIGEST_NAME, self.arguments)
        function = self.functions.get(self.make_key(arguments, digests))
        header["code_digests"] = (
            function.stored_digests if function else digests | {command_line.DIGEST_NAME: arguments}
        )
        for name in ("input_schema", "shared_schema"):
            if json.dumps(schema := remove_index_names(options[name])) in self.schemas:
                options[name] = schema
        if function and function.rows and has_pickled_arguments(options):
            rows = decode_argument_rows(parts[-1], [header["row_count"]])[0]
            parts[-1] = b"".join(
                make_encoder(BYTES)(function.rows.get(compute_digest(row), row)) for row in rows
            )


def restore_stored_calls(client: Client, job: LaunchedJob, first_call_path: Path) -> bool:
    """Returns whether the directory was lost, and the replicas have its run.

    The script must then match their first call, since a master elsewhere may send its results at any time.
    Otherwise the script writes that call again, which it can do only in the current form.
    """
    if "--config" not in job.options:
        return False
    run_path = job.output_directory / RUN_FILE
    had_run = run_path.exists()
    job.restore_calls(job.options[job.options.index("--config") + 1])
    # An earlier attempt may have restored the run's id, and ended before it had a log.
    is_restored = run_path.exists() and (not had_run or first_call_path.exists())
    if not is_restored and not client.send_request("needs_translation")[0]:
        client.send_request("discard_unstarted_call")
    return is_restored


def open_translator(client: Client, output_directory: Path, job: JobState) -> CallTranslator | None:
    """Returns None unless one of those releases has begun the run. Converts its calls at the first resume."""
    if not client.send_request("needs_translation")[0]:
        return None
    path = output_directory / CONVERSION_FILE
    with contextlib.suppress(OSError, EOFError, pickle.UnpicklingError):
        return CallTranslator(pickle.loads(path.read_bytes()), job.arguments)
    data = call_in_new_interpreter(job, convert_calls, output_directory, job)
    # Without the log, which only a replica may have, the conversion is incomplete.
    if client.send_request("has_log")[0]:
        with (
            contextlib.suppress(OSError),
            open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "wb") as file,
        ):
            file.write(data)
    return CallTranslator(pickle.loads(data), job.arguments)
