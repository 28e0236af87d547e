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

from .handles import merge_value
from .modules import ModuleSet, install_modules, source_finder

SCRIPT_MODULE_NAME = "__metacomm_main__"
RANDOM_MODULE_NAMES = ("random", "numpy.random")


@dataclasses.dataclass
class ProcessState:
    """What the script has set, apart from variables."""

    search_path: list[str]
    arguments: list[str]  # sys.argv.
    environment: dict[str, str | None]  # None removes a variable.
    directory: str  # The working directory, relative to that of the job.


@dataclasses.dataclass
class FunctionPackage:
    pickled_function: bytes
    python_version: tuple[int, ...] | None  # Set if the pickle has bytecode.
    modules: ModuleSet
    process_state: ProcessState
    variable_digests: dict[str, str]  # Of the variables of modules, by their descriptions.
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


def assign_variable(owner: Any, name: str, value: Any) -> None:
    """Also changes the imported container, to which a default argument or another variable may refer."""
    imported = vars(owner).get(name)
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
previous_state: dict[str, str] = {}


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
    # Modules may have cached values that they computed from an earlier call's state.
    state = package.variable_digests | {"": repr(package.process_state)}
    if any(previous_state.get(key, value) != value for key, value in state.items()):
        source_finder.unload_modules()
        import_script.cache_clear()
    previous_state.update(state)
    install_modules(package.modules)

    class FunctionUnpickler(pickle.Unpickler):
        def persistent_load(self, reference: Any) -> Any:
            kind, name = reference
            if kind == "generator":
                return get_global_generator(name)
            assert package.script is not None
            return getattr(import_script(*package.script), name)

    function, assignments = FunctionUnpickler(io.BytesIO(package.pickled_function)).load()
    matches: dict[tuple[str, int], Any] = {}
    for owner, name, value in assignments:
        assign_variable(owner, name, merge_value(vars(owner).get(name), value, matches))
    # A module that seeds them at import would give every worker the same numbers.
    for name in set(RANDOM_MODULE_NAMES) & sys.modules.keys():
        sys.modules[name].seed()
    return function
