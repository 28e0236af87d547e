"""Packs a function again only if something that it reaches has changed."""

import contextlib
import dataclasses
import hashlib
import os
import pickle
import sys
import types
from collections.abc import Callable
from importlib.machinery import ModuleSpec
from typing import Any

from ._function.definitions import list_used_attributes
from ._function.digests import IGNORED_CLASS_ATTRIBUTES, PICKLE_PROTOCOL, is_importable
from ._function.modules import FileCache, ModuleSet
from ._function.packing import FunctionPacker, PackedFunction

MAX_ENTRY_COUNT = 16
# A function whose state raises one of these is not cached.
STATE_ERRORS = (pickle.PicklingError, RecursionError, ValueError)


class StatePickler(pickle.Pickler):
    """Hashes what may change while the script runs. Code, and what cannot be pickled, count by identity."""

    def __init__(self) -> None:
        self.hash = hashlib.blake2b()
        self.identified_values: list[Any] = []  # Keeps their ids in use.
        super().__init__(types.SimpleNamespace(write=self.hash.update), PICKLE_PROTOCOL)

    def identify_value(self, value: Any, state: Any = None) -> Any:
        self.identified_values.append(value)
        return int, (id(value),), state

    def reducer_override(self, value: Any) -> Any:
        if value is int:
            return NotImplemented
        if type(value) is types.FunctionType:
            cells = value.__closure__ and [cell.cell_contents for cell in value.__closure__]
            state = id(value.__globals__), value.__defaults__, value.__kwdefaults__, cells, vars(value)
            return self.identify_value(value.__code__, state)
        if isinstance(value, type):
            names = () if is_importable(value) else vars(value).keys() - IGNORED_CLASS_ATTRIBUTES
            return self.identify_value(value, [vars(value)[name] for name in sorted(names)])
        if isinstance(value, ModuleSpec):
            return self.identify_value(value)
        if type(value) is pickle.PickleBuffer:
            return NotImplemented
        try:
            reduction = value.__reduce_ex__(PICKLE_PROTOCOL)
        except Exception:
            return self.identify_value(value)
        return self.identify_value(value) if isinstance(reduction, str) else (int, (), list_parts(reduction))

    def compute_digest(self, value: Any) -> bytes:
        self.dump(value)
        return self.hash.digest()


def list_parts(reduction: tuple[Any, ...]) -> list[Any]:
    """Its last parts are iterators."""
    return [*reduction[:3], *(list(items or ()) for items in reduction[3:5])]


@dataclasses.dataclass
class CacheEntry:
    packed_function: PackedFunction
    namespaces: list[dict[str, Any]]  # Of global variables, each with the names below.
    variable_names: list[str]
    modules: ModuleSet
    used_names: set[str]
    identified_values: list[Any]
    state_digest: bytes = b""

    def list_state(self) -> list[Any]:
        """A reload replaces a module's __spec__."""
        state = [namespace.get(name) for namespace in self.namespaces for name in self.variable_names]
        # A variable may be defined later.
        state += [len(namespace.keys() & self.used_names) for namespace in self.namespaces]
        if self.modules.sources:
            state += [getattr(sys.modules.get(name), "__spec__", None) for name in self.modules.sources]
            attributes = list_used_attributes(self.modules, self.used_names)
            state += [(name, value) for _, name, value, _ in attributes if name != "__builtins__"]
        return state


class FunctionCache:
    def __init__(self, job_directory: str, shared_strings: list[str]) -> None:
        self.shared_strings = shared_strings
        self.job_directory = job_directory
        self.file_cache: FileCache = {}
        self.entries: dict[bytes, CacheEntry] = {}
        self.process_state: Any = None

    def pack_function(
        self, function: Callable[..., Any], definitions: tuple[Any, ...] = ()
    ) -> PackedFunction:
        """`definitions` travel too. An unchanged function gives the same object again."""
        # Iteration over os.environ would take longer than the rest of a call.
        environment = getattr(os.environ, "_data", os.environ)
        if self.process_state != (os.getcwd(), sys.argv, environment):
            self.process_state = os.getcwd(), list(sys.argv), dict(environment)
            self.entries.clear()
        pickler = StatePickler()
        try:
            key = pickler.compute_digest((function, definitions))
            entry = self.entries.get(key)
            if entry and (
                not entry.state_digest or pickler.compute_digest(entry.list_state()) == entry.state_digest
            ):
                return entry.packed_function
        except STATE_ERRORS:
            key = None
        packer = FunctionPacker(function, self.file_cache, definitions)
        packed_function, references = packer.pack(self.job_directory, self.shared_strings), packer.references
        namespaces, names = list(references.namespaces.values()), [name for _, name in references.variables]
        pickler = StatePickler()
        entry = CacheEntry(
            packed_function,
            namespaces,
            names,
            packer.modules,
            references.used_names,
            pickler.identified_values,
        )
        with contextlib.suppress(*STATE_ERRORS):
            pickler.compute_digest((function, definitions))
            if entry.namespaces or entry.modules.sources:
                entry.state_digest = pickler.compute_digest(entry.list_state())
            if key:
                self.entries[key] = entry
        if len(self.entries) > MAX_ENTRY_COUNT:
            del self.entries[next(iter(self.entries))]
        return packed_function
