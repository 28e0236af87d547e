"""Refuses a call if state that does not travel differs from what a worker gets by importing the modules.

That state is the slots of the user's functions, and the static data of the user's compiled libraries.
"""

import ctypes
import importlib
import io
import json
import os
from typing import Any, NamedTuple

from ._function.declarations import Declarations
from ._function.definitions import list_definitions
from ._function.loading import load_pickle
from ._function.modules import ModuleSet
from ._function.packing import FunctionPacker
from ._function.pickler import DefinitionPickler
from ._function.process_state import JobState
from ._function.slots import SlotFinder
from ._function.static_data import (
    StaticData,
    find_base_address,
    find_extension_module,
    have_same_values,
    list_own_libraries,
    read_chunks,
    read_static_data,
)
from ._function.unpacking import unpack_function
from ._library import library
from ._new_interpreter import call_in_new_interpreter
from .errors import Error, RefusedError

MAX_BASELINE_COUNT = 16


class Baseline(NamedTuple):
    slot_digests: list[dict[str, str]]  # For each definition.
    libraries: dict[str, StaticData]  # By path.


def compute_baseline(
    function: bytes,
    definitions: bytes,
    modules: ModuleSet,
    declarations: Declarations,
    libraries: dict[str, str],
) -> Baseline:
    """In the new interpreter. `libraries` has the name of each extension module, by its path."""
    unpack_function(load_pickle(function))
    finder = SlotFinder(modules, declarations)
    slot_digests = [finder.compute_digests(*definition) for definition in load_pickle(definitions)]
    for path, module_name in libraries.items():
        importlib.import_module(module_name) if module_name else ctypes.CDLL(path, os.RTLD_LAZY)
    return Baseline(slot_digests, {path: read_static_data(path) for path in libraries})


def make_slot_refusal(names: list[str]) -> RefusedError:
    return RefusedError(
        f"{', '.join(names)} {'differs from its value' if len(names) == 1 else 'differ from their values'} "
        f"after import, which the workers would have. Add send={json.dumps(names)} for a setting, or "
        f"per_process={json.dumps(names)} for a cache, counter or flag of which each process needs its own"
    )


def make_library_refusal(names: list[str]) -> RefusedError:
    return RefusedError(
        f"the static data of {', '.join(names)} differs from its value after import, which the workers would "
        "have. Call the library's setters inside the function. If it does so, or only work arrays differ, "
        f"add per_process={json.dumps(names)}"
    )


class ImportCheck:
    """For the calls of one packed function. `baselines` is shared with the other functions of the script."""

    def __init__(
        self, packer: FunctionPacker, function: bytes, job: JobState, baselines: dict[Any, Baseline]
    ) -> None:
        self.packer, self.function, self.job, self.baselines = packer, function, job, baselines
        self.declarations = packer.references.declarations
        self.finder = SlotFinder(packer.modules, self.declarations)
        self.definitions = list_definitions(packer.modules, packer.references)
        self.library_paths: list[str] = []
        self.library_load_count = -1
        # By path: the base address, and the latest chunks that were equal to the baseline's.
        self.accepted_libraries: dict[str, tuple[int, dict[int, bytes]]] = {}

    def update_library_paths(self) -> None:
        if self.library_load_count == (load_count := library.mc_python_count_library_loads()):
            return
        sources = [*self.packer.modules.sources.values(), *filter(None, [self.packer.script])]
        texts = [source for _, source in sources] + [ascii(self.packer.references.strings).encode()]
        self.library_load_count, self.accepted_libraries = load_count, {}
        self.library_paths = [
            path
            for path in list_own_libraries(self.packer.modules, texts)
            if os.path.basename(path) not in self.declarations.per_process
        ]

    def get_baseline(self, definitions: list[tuple[Any, str]], is_cached: bool) -> Baseline:
        modules, names = self.packer.modules, tuple(f"{owner!r}.{name}" for owner, name in definitions)
        key = names, *self.library_paths, *modules.digests.items(), ascii(self.packer.process_state)
        if not is_cached or key not in self.baselines:
            DefinitionPickler(file := io.BytesIO(), modules.sources).dump(definitions)
            libraries = {
                path: getattr(find_extension_module(path), "__name__", "") for path in self.library_paths
            }
            try:
                self.baselines[key] = call_in_new_interpreter(
                    self.job,
                    compute_baseline,
                    self.function,
                    file.getvalue(),
                    modules,
                    self.declarations,
                    libraries,
                )
            except Error as error:
                raise RefusedError(f"a new interpreter cannot load the function; {error}") from None
            if len(self.baselines) > MAX_BASELINE_COUNT:
                del self.baselines[next(iter(self.baselines))]
        return self.baselines[key]

    def list_changed_libraries(self, baseline: Baseline) -> list[str]:
        names = []
        for path, imported_data in baseline.libraries.items():
            if (accepted := self.accepted_libraries.get(path)) and read_chunks(path, accepted[0]) == accepted[
                1
            ]:
                continue
            if have_same_values(data := read_static_data(path), imported_data):
                self.accepted_libraries[path] = find_base_address(path, data.mappings), data.chunks
            else:
                names.append(os.path.basename(path))
        return names

    def check_state(self) -> None:
        """Raises RefusedError. Starts no interpreter if there is nothing to compare."""
        self.update_library_paths()
        digests = {
            definition: slot_digests
            for definition in self.definitions
            if (slot_digests := self.finder.compute_digests(*definition))
        }
        if not digests and not self.library_paths:
            return
        # A cached baseline may have other values of the variables that travel.
        for is_cached in (True, False):
            baseline = self.get_baseline(list(digests), is_cached)
            slot_names = {
                name
                for current, imported in zip(digests.values(), baseline.slot_digests, strict=True)
                for name, _ in current.items() ^ imported.items()
            }
            if not (library_names := self.list_changed_libraries(baseline)) and not slot_names:
                return
        raise make_slot_refusal(sorted(slot_names)) if slot_names else make_library_refusal(library_names)
