"""What a worker receives of a function, and how it restores that."""

from __future__ import annotations

import dataclasses
import functools
import importlib
import io
import os
import pickle
import sys
import types
from collections.abc import Callable
from typing import Any

from .modules import ModuleSet, install_modules

SCRIPT_MODULE_NAME = "__metacomm_main__"
RANDOM_MODULE_NAMES = ("random", "numpy.random")


@dataclasses.dataclass
class ProcessState:
    """What the script has set, apart from variables."""

    search_path: list[str]
    arguments: list[str]  # sys.argv.
    environment: dict[str, str]
    directory: str  # The working directory, relative to that of the job.


class PartialValue(dict[Any, Any]):
    """The items or attributes that can be pickled, of a dict or object that cannot."""


@dataclasses.dataclass
class FunctionPackage:
    pickled_function: bytes
    python_version: tuple[int, ...] | None  # Set if the pickle has bytecode.
    modules: ModuleSet
    process_state: ProcessState
    script: tuple[str, bytes] | None  # Its path and source, if workers must import it.


def get_global_generator(module_name: str) -> Any:
    return (
        importlib.import_module(module_name).getrandbits.__self__
        if module_name == "random"
        else importlib.import_module(module_name).mtrand._rand
    )


def make_cached_function(function: Callable[..., Any], parameters: dict[str, Any]) -> Any:
    return functools.lru_cache(**parameters)(function)


@functools.cache
def import_script(path: str, source: bytes) -> types.ModuleType:
    module = sys.modules[SCRIPT_MODULE_NAME] = types.ModuleType(SCRIPT_MODULE_NAME)
    module.__file__ = path
    exec(compile(source, path, "exec"), vars(module))
    return module


def assign_parts(target: Any, parts: PartialValue) -> None:
    """Does nothing for a `target` that the worker has yet to create."""
    items = target if isinstance(target, dict) else getattr(target, "__dict__", {})
    for key, value in parts.items():
        if isinstance(value, PartialValue):
            assign_parts(items.get(key), value)
        else:
            items[key] = value


def assign_variable(owner: Any, name: str, value: Any) -> None:
    """Also changes the imported container, to which a default argument or another variable may refer."""
    imported = vars(owner).get(name)
    if isinstance(value, PartialValue):
        return assign_parts(imported, value)
    if imported is not value and type(imported) is type(value):
        if isinstance(imported, (dict, set)):
            imported.clear()
            imported.update(value)
        elif isinstance(imported, list):
            imported[:] = value
    setattr(owner, name, value)


get_job_directory = functools.cache(os.getcwd)
# The worker's own values of the environment variables that the previous function set.
replaced_environment: dict[str, str | None] = {}


def restore_process_state(state: ProcessState) -> None:
    sys.path += [entry for entry in state.search_path if entry not in sys.path]
    sys.argv = state.arguments
    os.chdir(os.path.join(get_job_directory(), state.directory))
    for name in state.environment:
        replaced_environment.setdefault(name, os.environ.get(name))
    for name, value in (replaced_environment | state.environment).items():
        if value is None:
            os.environ.pop(name, None)
        else:
            os.environ[name] = value


def unpack_function(data: bytes) -> Callable[..., Any]:
    package: FunctionPackage = pickle.loads(data)
    if package.python_version not in (None, sys.version_info[:2]):
        raise ImportError(
            "the function is bytecode of Python {}.{}, and this worker has {}.{}; ".format(
                *package.python_version or (), *sys.version_info[:2]
            )
            + "use one version at every site, or define the function in a module"
        )
    restore_process_state(package.process_state)
    install_modules(package.modules)

    class FunctionUnpickler(pickle.Unpickler):
        def persistent_load(self, reference: Any) -> Any:
            kind, name = reference
            if kind == "generator":
                return get_global_generator(name)
            assert package.script is not None
            return getattr(import_script(*package.script), name)

    function, assignments = FunctionUnpickler(io.BytesIO(package.pickled_function)).load()
    for owner, name, value in assignments:
        assign_variable(owner, name, value)
    # A module that seeds them at import would give every worker the same numbers.
    for name in set(RANDOM_MODULE_NAMES) & sys.modules.keys():
        sys.modules[name].seed()
    return function
