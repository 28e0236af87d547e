"""Sends a function to the workers, and identifies it for the fingerprint.

A function of a script or notebook travels by value, with the global variables that it uses, so a worker sees
what a serial loop would. Its pickle differs between processes, so the digests are computed separately.
"""

from __future__ import annotations

import ast
import dataclasses
import dis
import functools
import hashlib
import io
import pickle
import sys
import types
from collections.abc import Callable
from pathlib import Path
from typing import Any

from ._modules import ModuleSet, collect_modules, compute_digest, install_modules, read_module_file

# The wheel has a copy of cloudpickle for environments without one.
sys.path.append(str(Path(__file__).parent / "_bundled"))
import cloudpickle  # noqa: E402

PICKLE_PROTOCOL = 5
SCRIPT_MODULE_NAME = "__metacomm_main__"
CACHED_FUNCTION_TYPE: Any = type(functools.cache(print))
IGNORED_CLASS_ATTRIBUTES = {
    "__dict__",
    "__weakref__",
    "__doc__",
    "__firstlineno__",
    "__slotnames__",
    "_abc_impl",
}


@dataclasses.dataclass
class FunctionPackage:
    pickled_function: bytes
    python_version: tuple[int, ...] | None  # Set if the pickle has bytecode.
    modules: ModuleSet
    search_path: list[str]
    script: tuple[str, bytes, list[str]] | None  # Path, source and sys.argv, if workers must import it.


def is_importable(definition: Any) -> bool:
    module = sys.modules.get(definition.__module__) if definition.__module__ != "__main__" else None
    find_attribute: Callable[[Any, str], Any] = lambda parent, name: getattr(parent, name, None)  # noqa: E731
    return functools.reduce(find_attribute, definition.__qualname__.split("."), module) is definition


@functools.cache
def find_names(code: types.CodeType) -> tuple[frozenset[str], frozenset[str]]:
    """Returns the global variables that `code` uses, and the modules that it imports."""
    instructions = list(dis.get_instructions(code))
    variables = {item.argval for item in instructions if item.opname in ("LOAD_GLOBAL", "LOAD_NAME")}
    modules = {item.argval for item in instructions if item.opname == "IMPORT_NAME"}
    for constant in code.co_consts:
        if isinstance(constant, types.CodeType):
            variables |= find_names(constant)[0]
            modules |= find_names(constant)[1]
    return frozenset(variables), frozenset(modules)


@dataclasses.dataclass
class References:
    """What a function depends on."""

    variables: dict[tuple[int, str], Any] = dataclasses.field(default_factory=dict)  # By namespace and name.
    module_names: set[str] = dataclasses.field(default_factory=set)
    has_bytecode: bool = False


class DigestPickler(cloudpickle.CloudPickler):
    """Hashes a value, without what varies between processes: file names, line numbers, the order of sets."""

    def __init__(self, references: References) -> None:
        self.hash = hashlib.sha256()
        super().__init__(types.SimpleNamespace(write=self.hash.update), PICKLE_PROTOCOL)
        self.references = references
        self.definition_indices: dict[int, int] = {}

    def compute_digest(self, value: Any) -> str:
        self.dump(value)
        return self.hash.hexdigest()

    def persistent_id(self, value: Any) -> Any:
        if isinstance(value, (set, frozenset)):
            return sorted(DigestPickler(self.references).compute_digest(item) for item in value)
        if isinstance(value, types.CodeType):
            self.references.has_bytecode = True
            counts = (
                value.co_argcount,
                value.co_kwonlyargcount,
                getattr(value, "co_exceptiontable", b"").hex(),
            )
            return value.co_code.hex(), value.co_consts, repr((value.co_names, value.co_varnames, counts))
        if isinstance(value, types.ModuleType):
            self.references.module_names.add(value.__name__)
            return value.__name__
        if not callable(value):
            return None
        if not isinstance(value, (type, types.FunctionType)):
            # A compiled or cached function has state that is not part of its meaning.
            self.references.module_names.add(getattr(value, "__module__", None) or "")
            wrapped = getattr(value, "__dict__", {}).get("__wrapped__")
            is_transparent = type(value) is CACHED_FUNCTION_TYPE or type(value).__module__.startswith(
                "numba."
            )
            return (
                (wrapped, repr(getattr(value, "targetoptions", None))) if wrapped and is_transparent else None
            )
        if is_importable(value) or value.__module__ == "builtins":
            self.references.module_names.add(value.__module__)
            return f"{value.__module__}.{value.__qualname__}"
        if id(value) in self.definition_indices:
            return self.definition_indices[id(value)]
        self.definition_indices[id(value)] = len(self.definition_indices)
        if isinstance(value, type):
            names = sorted(vars(value).keys() - IGNORED_CLASS_ATTRIBUTES)
            return value.__name__, value.__bases__, [(name, vars(value)[name]) for name in names]
        variables, module_names = find_names(value.__code__)
        self.references.module_names |= module_names
        for name in sorted(variables & value.__globals__.keys()):
            self.references.variables[id(value.__globals__), name] = value.__globals__[name]
        return value.__code__, value.__defaults__, value.__kwdefaults__, value.__closure__, vars(value)


class FunctionPickler(cloudpickle.CloudPickler):
    def __init__(self, file: io.BytesIO, script_variables: dict[int, str]) -> None:
        super().__init__(file, PICKLE_PROTOCOL)
        self.script_variables = script_variables

    def persistent_id(self, value: Any) -> str | None:
        return self.script_variables.get(id(value))

    def reducer_override(self, value: Any) -> Any:
        if type(value) is CACHED_FUNCTION_TYPE and not is_importable(value):
            return make_cached_function, (value.__wrapped__, value.cache_parameters())
        return super().reducer_override(value)


def make_cached_function(function: Callable[..., Any], parameters: dict[str, Any]) -> Any:
    return functools.lru_cache(**parameters)(function)


def read_script_that_defines(name: str, value: Any) -> tuple[str, bytes, list[str]] | None:
    """Returns the main script, if importing it gives the variable `name` as it is in this process."""
    main = sys.modules["__main__"]
    path = Path(getattr(main, "__file__", ""))
    if vars(main).get(name) is not value or not path.is_file():
        return None
    source = read_module_file(path)
    guards = [
        node
        for node in ast.parse(source).body
        if isinstance(node, ast.If) and "__main__" in ast.dump(node.test)
    ]
    guarded_names = {node.id for guard in guards for node in ast.walk(guard) if isinstance(node, ast.Name)}
    return (str(path.resolve()), source, sys.argv) if guards and name not in guarded_names else None


def pack_function(function: Callable[..., Any]) -> tuple[bytes, dict[str, str]]:
    """Returns the function for unpack_function, and the digests of its parts by their descriptions."""
    if not callable(function):
        raise TypeError(f"function has the type {type(function).__name__}; expected a callable")
    references = References()
    digests = {"function": DigestPickler(references).compute_digest(function)}
    script, script_variables = None, {}
    visited_keys: set[tuple[int, str]] = set()
    while pending_keys := [key for key in references.variables if key not in visited_keys]:
        visited_keys.update(pending_keys)
        for key in pending_keys:
            name, value = key[1], references.variables[key]
            try:
                digest = DigestPickler(references).compute_digest(value)
            except Exception as error:
                if (script := read_script_that_defines(name, value)) is None:
                    raise TypeError(
                        f"the function uses the global variable {name!r}, which cannot be sent to workers "
                        f"({error}); create it inside the function, or in a module that the function imports"
                    ) from None
                script_variables[id(value)] = name
                digest = compute_digest(script[1])
            digests[f"global {name}"] = digests.get(f"global {name}", "") + digest
    modules = collect_modules(references.module_names)
    file = io.BytesIO()
    FunctionPickler(file, script_variables).dump(function)
    version = sys.version_info[:2] if references.has_bytecode else None
    search_path = [str(Path(entry).resolve()) for entry in sys.path if not entry.startswith(sys.base_prefix)]
    package = FunctionPackage(file.getvalue(), version, modules, search_path, script)
    return pickle.dumps(package, PICKLE_PROTOCOL), digests | modules.digests


@functools.cache
def import_script(path: str, source: bytes) -> types.ModuleType:
    module = sys.modules[SCRIPT_MODULE_NAME] = types.ModuleType(SCRIPT_MODULE_NAME)
    module.__file__ = path
    exec(compile(source, path, "exec"), vars(module))
    return module


def unpack_function(data: bytes) -> Callable[..., Any]:
    package: FunctionPackage = pickle.loads(data)
    if package.python_version not in (None, sys.version_info[:2]):
        raise ImportError(
            "the function is bytecode of Python {}.{}, and this worker has {}.{}; ".format(
                *package.python_version or (), *sys.version_info[:2]
            )
            + "use one version at every site, or define the function in a module"
        )
    sys.path += [entry for entry in package.search_path if entry not in sys.path]
    install_modules(package.modules)

    class FunctionUnpickler(pickle.Unpickler):
        def persistent_load(self, name: Any) -> Any:
            assert package.script is not None
            path, source, sys.argv = package.script
            return getattr(import_script(path, source), name)

    return FunctionUnpickler(io.BytesIO(package.pickled_function)).load()
