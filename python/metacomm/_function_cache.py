"""Packs a function again unless the pickle of all that it reaches is unchanged."""

import dataclasses
import hashlib
import os
import sys
import types
from collections.abc import Callable, Mapping
from typing import Any

from ._function import command_line
from ._function.cleared_caches import CacheClearer, CacheWatcher, watch_caches
from ._function.definitions import list_module_variables, list_used_attributes
from ._function.digests import CACHED_FUNCTION_TYPE
from ._function.modules import FileCache
from ._function.packing import FunctionPacker, PackedFunction
from ._function.pickler import DefinitionPickler
from ._function.process_state import JobState
from ._import_check import Baseline, ImportCheck

MAX_ENTRY_COUNT = 16


class StatePickler(DefinitionPickler):
    def __init__(self) -> None:
        self.hash = hashlib.sha256()
        super().__init__(types.SimpleNamespace(write=self.hash.update))

    def compute_digest(self, value: Any) -> bytes | None:
        """Includes the values of earlier calls. Returns None if `value` cannot be pickled."""
        try:
            self.dump(value)
        except Exception:
            return None
        return self.hash.digest()


def list_indirect_state(packer: FunctionPacker) -> tuple[list[Any], list[Any]]:
    """Returns what the function's own pickle lacks: values, and objects that count by their identity."""
    modules, references = packer.modules, packer.references
    variables = list_module_variables(modules, references)
    values: list[Any] = [(variable.name, variable.value) for variable in variables]
    for function in references.reflected_namespaces.values():
        values += [item for item in function.__globals__.items() if item[0] in references.strings]
    # A reload replaces a module's __spec__.
    names = references.module_names.union(modules.sources)
    objects = [getattr(sys.modules.get(name), "__spec__", None) for name in sorted(names)]
    for _, _, value, is_definition in list_used_attributes(modules, references):
        objects += [getattr(value, "__code__", None)] if is_definition else []
    return values, objects


def list_variables(packer: FunctionPacker, values: list[Any]) -> list[tuple[Any, Any]]:
    """`values` are those of list_indirect_state."""
    namespace = vars(sys.modules["__main__"])
    names = [name for owner_id, name in packer.references.variables if owner_id == id(namespace)]
    return values + [(("__main__", name), namespace.get(name)) for name in names]


@dataclasses.dataclass
class CacheEntry:
    packed_function: PackedFunction
    packer: FunctionPacker
    cached_functions: list[Any]
    state_digest: bytes | None
    objects: list[Any]
    import_check: ImportCheck
    variables: list[tuple[Any, Any]]  # The key and the current value of those that the function reaches.

    def is_current(self, pickler: StatePickler) -> bool:
        values, objects = list_indirect_state(self.packer)
        self.variables = list_variables(self.packer, values)
        is_same = list(map(id, objects)) == list(map(id, self.objects))
        return is_same and pickler.compute_digest(values) == self.state_digest


class FunctionCache:
    def __init__(self, job_state: JobState) -> None:
        self.job_state = job_state
        self.file_cache: FileCache = {}
        self.entries: dict[bytes | None, CacheEntry] = {}
        self.baselines: dict[Any, Baseline] = {}
        self.process_state: Any = None
        self.cache_watcher = CacheWatcher()
        # See command_line.py: the log's records, and those of the functions without a digest of sys.argv.
        self.logged_records: dict[str, list[str]] = {}
        self.undigested_records: set[str] = set()

    def update_records(self, logged_records: dict[str, list[str]]) -> bool:
        """Returns whether a function that this script has called has parsed another command line."""
        self.logged_records = logged_records
        records = list(self.undigested_records)
        if outdated := [item for item in records if command_line.has_other_arguments(item, logged_records)]:
            self.undigested_records.difference_update(outdated)
            self.process_state = None
        return bool(outdated)

    def pack_function(
        self, function: Callable[..., Any], definitions: tuple[Any, ...] = ()
    ) -> tuple[PackedFunction, list[Any]]:
        """`definitions` travel too. An unchanged function gives the same object again.

        Also returns the functions with functools.cache that it uses, whose results do not travel.
        """
        # Iteration over os.environ would take longer than the rest of a call.
        environment: Mapping[Any, Any] = getattr(os.environ, "_data", os.environ)
        if self.process_state != (os.getcwd(), sys.argv, sys.path, environment):
            self.process_state = os.getcwd(), list(sys.argv), list(sys.path), dict(environment)
            self.entries.clear()
        pickler = StatePickler()
        key = pickler.compute_digest((function, definitions))
        entry = self.entries.get(key)
        if not entry or not entry.is_current(pickler):
            entry = self.make_entry(function, definitions)
            # The pickle does not show the state of a handle.
            if key and entry.state_digest and not entry.packer.has_handles:
                self.entries[key] = entry
            if len(self.entries) > MAX_ENTRY_COUNT:
                del self.entries[next(iter(self.entries))]
        entry.import_check.check_state()
        self.cache_watcher.check_caches(
            entry.cached_functions, entry.variables, {"__main__", *entry.packer.modules.sources}
        )
        if entry.packed_function.clearing_id != (clearing_id := CacheClearer.latest_clearing_id):
            entry.packed_function = entry.packed_function._replace(clearing_id=clearing_id)
        return entry.packed_function, entry.cached_functions

    def make_entry(self, function: Callable[..., Any], definitions: tuple[Any, ...]) -> CacheEntry:
        packer = FunctionPacker(function, self.file_cache, self.job_state, definitions)
        record = command_line.make_record(packer.digests, sys.argv)
        if command_line.has_other_arguments(record, self.logged_records):
            packer.digests[command_line.DIGEST_NAME] = repr(sys.argv[1:])
        else:
            self.undigested_records.add(record)
        reached = [value for _, _, value, _ in list_used_attributes(packer.modules, packer.references)]
        reached += packer.references.variables.values()
        reached = [
            value.__func__ if isinstance(value, (staticmethod, classmethod)) else value for value in reached
        ]
        cached_functions = [value for value in reached if type(value) is CACHED_FUNCTION_TYPE]
        watch_caches(cached_functions)
        packed_function = packer.pack()
        values, objects = list_indirect_state(packer)
        pickler = StatePickler()
        state_digest = pickler.compute_digest((function, definitions)) and pickler.compute_digest(values)
        import_check = ImportCheck(packer, packed_function.data, self.job_state, self.baselines)
        variables = list_variables(packer, values)
        return CacheEntry(
            packed_function, packer, cached_functions, state_digest, objects, import_check, variables
        )
