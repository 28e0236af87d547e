"""What a worker receives of a function, and how it restores that."""

import contextlib
import dataclasses
import functools
import importlib
import inspect
import os
import sys
import types
from collections.abc import Callable, Iterator
from typing import Any

from . import loading
from .declarations import Declarations
from .handles import get_parts, merge_value
from .loading import DefinitionUnpickler, forget_script, get_namespace
from .modules import ModuleSet, install_modules

SCRIPT_MODULE_NAME = "__metacomm_main__"
RANDOM_MODULE_NAMES = ("random", "numpy.random")
DEFAULTS_NAMES = ("__defaults__", "__kwdefaults__")


@dataclasses.dataclass
class ProcessState:
    """What the script has set, apart from variables."""

    search_path: list[str]
    arguments: list[str]  # sys.argv.
    environment: dict[str, str | None]  # None removes a variable.
    directory: str  # The working directory, relative to that of the job.
    leading_path_count: int = 0  # Of the entries of search_path that precede the interpreter's own.


@dataclasses.dataclass
class FunctionPackage:
    pickled_function: bytes
    python_version: tuple[int, ...] | None  # Set if the pickle has bytecode.
    modules: ModuleSet
    process_state: ProcessState
    script: tuple[str, bytes] | None  # Its path and source, if workers must import it.
    digests: dict[str, str] | None = None  # A package of an earlier release lacks them.
    # For ProcessVersion: the digests of what the modules may see, and the names that the function may read
    # of those, or None for any.
    version_digests: dict[str, str] | None = None
    used_names: tuple[str, ...] | None = None
    declarations: Declarations = Declarations()  # noqa: RUF009


def reseed_global_generators() -> None:
    for name in set(RANDOM_MODULE_NAMES) & sys.modules.keys():
        sys.modules[name].seed()


def get_global_generator(module_name: str) -> Any:
    module = importlib.import_module(module_name)
    return module.getrandbits.__self__ if module_name == "random" else module.mtrand._rand


def make_array_view(base: Any, offset: int, is_writeable: bool, *layout: Any) -> Any:
    """`layout` is the shape, dtype and strides."""
    view = type(base)(layout[0], layout[1], base, offset, layout[2])
    view.flags.writeable = is_writeable and base.flags.writeable
    return view


def make_cached_function(function: Callable[..., Any], parameters: dict[str, Any]) -> Any:
    return functools.lru_cache(**parameters)(function)


def register_implementations(generic_function: Any, registry: dict[type, Any]) -> None:
    for argument_type, implementation in registry.items():
        generic_function.register(argument_type, implementation)


@functools.cache
def import_script(path: str, source: bytes) -> types.ModuleType:
    module = sys.modules[SCRIPT_MODULE_NAME] = types.ModuleType(SCRIPT_MODULE_NAME)
    module.__file__ = path
    exec(compile(source, path, "exec"), vars(module))
    return module


def get_variable(owner: Any, name: str) -> Any:
    is_slot = name in DEFAULTS_NAMES or isinstance(owner, types.CellType)
    return getattr(owner, name) if is_slot else vars(owner).get(name)


def get_global_namespace(function: types.FunctionType) -> Any:
    """Returns an object whose attributes are the global variables of `function`."""
    namespace = type("GlobalNamespace", (), {})()
    namespace.__dict__ = function.__globals__
    return namespace


def unwrap_function(owner: Any, name: str) -> Any:
    """For a property, it returns the getter."""
    return inspect.unwrap(getattr(value := vars(owner)[name], "fget", value))


def get_tuple_constructor(value: Any) -> Any:
    """Returns the generated __new__ if `value` is a named tuple's class or a subclass, or else None."""
    classes = value.__mro__ if isinstance(value, type) and tuple in value.__mro__ else ()
    return next((base.__new__ for base in classes if "_field_defaults" in vars(base)), None)


class RefusedGenerator:
    """Replaces a random generator among the defaults of the named tuple `class_name`."""

    def __init__(self, class_name: str) -> None:
        self.class_name = class_name

    def __getattr__(self, name: str) -> Any:
        if name.startswith("_"):
            raise AttributeError(name)
        raise TypeError(
            f"a default of {self.class_name} is a random generator, whose copies would give all workers the "
            "same numbers; create one inside the function, with a seed from the table"
        )


def keep_sentinels(imported: Any, defaults: Any, replaced_ids: set[int]) -> Any:
    """A default such as dataclasses.MISSING has no state, and a copy of it would fail the test `is`."""
    imported_parts, parts = get_parts(imported), dict(get_parts(defaults))
    for key, part in parts.items():
        imported_part = imported_parts.get(key)
        if type(imported_part) is type(part) and id(imported_part) not in replaced_ids and is_stateless(part):
            parts[key] = imported_part
    return parts if isinstance(defaults, dict) else tuple(parts.values())


def is_stateless(value: Any) -> bool:
    kind: Any = type(value)
    return kind is object or (kind.__new__ is object.__new__ and getattr(value, "__dict__", None) == {})


def copy_container(target: Any, source: Any) -> bool:
    """Returns False unless both are dicts, sets or lists of one type."""
    if type(target) is not type(source) or not isinstance(target, (dict, set, list)):
        return False
    if isinstance(target, list):
        target[:] = source
    elif target is not source:
        target.clear()
        target.update(source)
    return True


def assign_variable(owner: Any, name: str, value: Any) -> None:
    """Also changes the imported container, to which a default argument or another variable may refer."""
    copy_container(get_variable(owner, name), value)
    setattr(owner, name, value)


get_job_directory = functools.cache(os.getcwd)
get_own_search_path = functools.cache(lambda: list(sys.path))


def restore_process_state(state: ProcessState) -> None:
    leading_paths = state.search_path[: state.leading_path_count]
    sys.path[:] = dict.fromkeys([*leading_paths, *get_own_search_path(), *state.search_path])
    sys.argv = state.arguments
    os.chdir(os.path.join(get_job_directory(), state.directory))
    for name, value in state.environment.items():
        if value is None:
            os.environ.pop(name, None)
        else:
            os.environ[name] = value


@contextlib.contextmanager
def keep_working_directory() -> Iterator[None]:
    """The call's directory already has the effect of each os.chdir in the script's own imports."""
    directory, change_directory, is_importing = os.getcwd(), os.chdir, True

    def skip_missing_directory(path: Any) -> None:
        if not is_importing or os.path.isdir(path):
            change_directory(path)

    os.chdir = skip_missing_directory
    try:
        yield
    finally:
        os.chdir, is_importing = change_directory, False
        os.chdir(directory)


def unpack_function(package: FunctionPackage) -> Any:
    if package.python_version not in (None, sys.version_info[:2]):
        raise ImportError(
            "the function is bytecode of Python {}.{}, and this worker has {}.{}; ".format(
                *package.python_version or (), *sys.version_info[:2]
            )
            + "use one version at every site, or define the function in a module"
        )
    restore_process_state(package.process_state)
    install_modules(package.modules)
    forget_script()

    class FunctionUnpickler(DefinitionUnpickler):
        def persistent_load(self, reference: Any) -> Any:
            kind, name = reference
            if kind == "generator":
                return get_global_generator(name)
            assert package.script is not None
            return getattr(import_script(*package.script), name)

    def unpickle_parts() -> list[Any]:
        """A call that an earlier release has stored lacks one or both of the last parts."""
        with keep_working_directory():
            return [*FunctionUnpickler(package.pickled_function).load(), {}, {}][:4]

    def unpickle_variables() -> dict[tuple[str, str], Any]:
        _, assignments, _, script_variables = unpickle_parts()
        return {("__main__", name): value for name, value in script_variables.items()} | {
            (owner.__name__, name): value
            for owner, name, value in assignments
            if isinstance(owner, types.ModuleType)
        }

    function, assignments, script_definitions, script_variables = unpickle_parts()
    vars(sys.modules["__main__"]).update(script_definitions)  # Pickles refer to them by name.
    get_namespace().update(script_variables)
    matches: dict[tuple[str, int], Any] = {}
    replaced_ids = {id(get_variable(owner, name)) for owner, name, _ in assignments}
    for owner, name, value in assignments:
        imported = get_variable(owner, name)
        value = merge_value(imported, value, matches)
        assign_variable(
            owner, name, keep_sentinels(imported, value, replaced_ids) if name in DEFAULTS_NAMES else value
        )
    # A module that seeds them at import would give every worker the same numbers.
    reseed_global_generators()
    loading.call_handle_ids = {object_id for side, object_id in matches if side == "worker"}
    loading.call_digests, loading.call_declarations = package.digests or {}, package.declarations
    loading.unpickle_call_variables, loading.original_digests = unpickle_variables, {}
    module_names = sys.modules.keys() & {"__main__", *package.modules.sources}
    loading.call_variables = {name: dict(get_namespace(name)) for name in module_names}
    return function
