"""Finds what the current rules give for the functions and arguments that releases up to 0.3.0 have stored.

It runs once for an output directory, in a new interpreter, since it imports the stored modules.
"""

import contextlib
import json
import pickle
from collections.abc import Iterable
from pathlib import Path
from typing import Any, NamedTuple

from .._function import command_line
from .._function.loading import DefinitionUnpickler, get_namespace, load_pickle
from .._function.modules import ModuleSet, compute_digest, source_finder
from .._function.packing import FunctionPacker
from .._function.process_state import JobState
from .._function.unpacking import unpack_function
from .._library import Client
from .._pickling import pickle_arguments
from .._processes import execute_in_children
from .._values import BYTES, make_decoder

# The descriptions of the digests that are computed from the stored values. Files and the process state may
# have changed since, so their digests are kept.
VALUE_PREFIXES = "function", "code of the arguments", "global ", "variable "


class ConvertedFunction(NamedTuple):
    arguments: str  # The digest of sys.argv that it has run with.
    stored_digests: dict[str, str]
    digests: dict[str, str]  # By the current rules, without that of sys.argv.
    rows: dict[str, bytes]  # Stored arguments, by the digest of their current pickle if that differs.


class Conversion(NamedTuple):
    functions: list[ConvertedFunction]
    schemas: set[str]  # The stored input and shared schemas, in JSON.


def decode_argument_rows(data: bytes | bytearray, row_counts: list[int]) -> list[list[bytes]]:
    """Returns the pickled arguments of each call."""
    decode_row, offset, calls = make_decoder(BYTES), 0, list[list[bytes]]()
    for row_count in row_counts:
        calls.append([])
        for _ in range(row_count):
            row, offset = decode_row(data, offset)
            calls[-1].append(row)
    return calls


def has_pickled_arguments(options: dict[str, Any]) -> bool:
    return [name for name, _ in options["input_schema"][1]] == ["arguments"]


class StoredFunctionPacker(FunctionPacker):
    def collect_modules(self, names: Iterable[str]) -> ModuleSet:
        return ModuleSet(source_finder.sources)


class StoredRowUnpickler(DefinitionUnpickler):
    """A lambda of the script was stored with global variables of its own."""

    def find_class(self, module_name: str, name: str) -> Any:
        definition = super().find_class(module_name, name)
        if (module_name.partition(".")[0], name) != ("cloudpickle", "_make_function"):
            return definition
        return lambda code, namespace, *others: definition(
            code, get_namespace() if namespace.get("__name__") == "__main__" else namespace, *others
        )


def convert_digests(stored_digests: dict[str, str], packer: FunctionPacker) -> dict[str, str]:
    digests = {name: digest for name, digest in stored_digests.items() if not name.startswith(VALUE_PREFIXES)}
    return digests | {
        name: digest for name, digest in packer.digests.items() if name.startswith(VALUE_PREFIXES)
    }


def convert_function(client: Client, job: JobState, entry: dict[str, Any]) -> list[ConvertedFunction]:
    """Returns one for each set of definitions in the arguments of its calls. Needs a process of its own."""
    data = bytes(client.send_request("read_call_function", location=entry["location"])[1])
    stored_digests = entry["code_digests"]
    process_state = load_pickle(data).process_state if data else None
    arguments = repr((process_state.arguments if process_state else job.arguments)[1:])
    digests = {name: digest for name, digest in stored_digests.items() if name != command_line.DIGEST_NAME}
    unconverted = ConvertedFunction(
        stored_digests.get(command_line.DIGEST_NAME, arguments), stored_digests, digests, {}
    )
    functions: dict[tuple[int, ...], ConvertedFunction] = {}
    # What cannot be loaded here matches only a script with the stored digests.
    with contextlib.suppress(Exception):
        function, calls = unpack_function(load_pickle(data)), list[list[bytes]]()
        for location in entry["row_locations"] if has_pickled_arguments(json.loads(entry["options"])) else ():
            row_counts, rows = client.send_request("read_call_rows", location=location)
            calls += decode_argument_rows(rows, row_counts)
        all_definitions = []  # Keeps their ids in use.
        for call in list(filter(None, calls)) or [[]]:
            pickles = [pickle_arguments(StoredRowUnpickler(row).load()) for row in call]
            definitions = {id(item): item for _, items in pickles for item in items}
            all_definitions.append(definitions)
            if tuple(definitions) not in functions:
                packer = StoredFunctionPacker(function, {}, job, tuple(definitions.values()))
                functions[tuple(definitions)] = unconverted._replace(
                    digests=convert_digests(digests, packer), rows={}
                )
            functions[tuple(definitions)].rows.update(
                (compute_digest(new_row), row)
                for (new_row, _), row in zip(pickles, call, strict=True)
                if new_row != row
            )
    return [*functions.values(), unconverted]


def convert_calls(output_directory: Path, job: JobState) -> bytes:
    """Returns a pickled Conversion."""
    client, conversion = Client(output_directory), Conversion([], set())
    for entry in client.send_request("list_stored_functions")[0]:
        options = json.loads(entry["options"])
        conversion.schemas.update(json.dumps(options[name]) for name in ("input_schema", "shared_schema"))
        for functions in execute_in_children(lambda: convert_function(client, job, entry), 1, 1):  # noqa: B023
            conversion.functions.extend(functions)
    return pickle.dumps(conversion)
