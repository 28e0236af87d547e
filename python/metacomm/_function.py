"""Sends a function to the workers, and identifies it for the fingerprint.

A function of a script or notebook travels by value, with the global variables that it uses, so a worker sees
what a serial loop would. Its pickle differs between processes, so the digests are computed separately.
"""

from __future__ import annotations

import ast
import ctypes
import dataclasses
import dis
import enum
import functools
import hashlib
import importlib
import io
import pickle
import sys
import types
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from ._modules import (
    FileCache,
    ModuleSet,
    collect_modules,
    compute_digest,
    install_modules,
    read_module_file,
    scan_source,
)

# The wheel has a copy of cloudpickle for environments without one.
sys.path.append(str(Path(__file__).parent / "_bundled"))
import cloudpickle  # noqa: E402

PICKLE_PROTOCOL = 5
SCRIPT_MODULE_NAME = "__metacomm_main__"
CACHED_FUNCTION_TYPE: Any = type(functools.cache(print))
RANDOM_MODULE_NAMES = ("random", "numpy.random")
RANDOM_GENERATOR_TYPES = {("numpy", "Generator"), ("numpy", "RandomState"), ("random", "Random")}
# Code that uses one of these may reach any variable of a module.
INTROSPECTION_NAMES = {"getattr", "vars", "globals", "eval", "__dict__"}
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
    arguments: list[str]  # sys.argv.
    script: tuple[str, bytes] | None  # Its path and source, if workers must import it.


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


class RandomGeneratorError(TypeError):
    """A function depends on the state of a random generator."""


def find_global_generator(value: Any) -> str | None:
    """Returns the module whose functions draw from the generator `value`. Each worker has its own."""
    for name in RANDOM_MODULE_NAMES:
        if name in sys.modules and value is get_global_generator(name):
            return name
    return None


def get_global_generator(module_name: str) -> Any:
    return (
        importlib.import_module(module_name).getrandbits.__self__
        if module_name == "random"
        else importlib.import_module(module_name).mtrand._rand
    )


@dataclasses.dataclass
class References:
    """What a function depends on."""

    variables: dict[tuple[int, str], Any] = dataclasses.field(default_factory=dict)  # By namespace and name.
    module_names: set[str] = dataclasses.field(default_factory=set)
    used_names: set[str] = dataclasses.field(default_factory=set)  # Of variables and attributes.
    function_names: set[str] = dataclasses.field(default_factory=set)  # Of those that travel by value.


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
        if (str(type(value).__module__).partition(".")[0], type(value).__name__) in RANDOM_GENERATOR_TYPES:
            if module_name := find_global_generator(value):
                return module_name
            raise RandomGeneratorError(
                "the function depends on a random generator, whose copies would give all workers the same "
                "numbers; create one inside the function, with a seed from the table"
            )
        if isinstance(value, (set, frozenset)):
            return sorted(DigestPickler(self.references).compute_digest(item) for item in value)
        if isinstance(value, types.CodeType):
            self.references.used_names.update(value.co_names)
            self.references.function_names.add(value.co_name)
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
            self.references.used_names.add(str(getattr(value, "__name__", "")))
            wrapped = getattr(value, "__dict__", {}).get("__wrapped__")
            is_transparent = type(value) is CACHED_FUNCTION_TYPE or type(value).__module__.startswith(
                "numba."
            )
            return (
                (wrapped, repr(getattr(value, "targetoptions", None))) if wrapped and is_transparent else None
            )
        if is_importable(value) or value.__module__ == "builtins":
            self.references.module_names.add(value.__module__)
            self.references.used_names.update(value.__qualname__.split("."))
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

    def persistent_id(self, value: Any) -> tuple[str, str] | None:
        if type(value).__name__ in ("Random", "RandomState") and (name := find_global_generator(value)):
            return "generator", name
        return ("script", self.script_variables[id(value)]) if id(value) in self.script_variables else None

    def reducer_override(self, value: Any) -> Any:
        if type(value) is CACHED_FUNCTION_TYPE and not is_importable(value):
            return make_cached_function, (value.__wrapped__, value.cache_parameters())
        return super().reducer_override(value)


def make_cached_function(function: Callable[..., Any], parameters: dict[str, Any]) -> Any:
    return functools.lru_cache(**parameters)(function)


def list_module_variables(modules: ModuleSet, used_names: set[str]) -> Iterator[tuple[Any, str, Any]]:
    """Yields the owner, name and value of each used variable of the user's modules and their classes."""
    owners: list[Any] = [sys.modules[name] for name in modules.sources if name in sys.modules]
    for owner in owners:
        module_name = owner.__module__ if isinstance(owner, type) else owner.__name__
        for name, value in list(vars(owner).items()):
            is_definition = (getattr(value, "__module__", None), getattr(value, "__name__", None)) == (
                module_name,
                name,
            )
            if is_definition and isinstance(value, type) and not issubclass(value, enum.Enum):
                owners.append(value)
            is_descriptor = isinstance(owner, type) and hasattr(value, "__get__") and not callable(value)
            is_used = name in used_names or not used_names.isdisjoint(INTROSPECTION_NAMES)
            if is_used and not (is_definition or is_descriptor or name.startswith("__")):
                yield owner, name, value


class FunctionPacker:
    """Follows a function's references until it has all the variables and modules that they reach."""

    def __init__(self, function: Callable[..., Any], cache: FileCache) -> None:
        self.function = function
        self.cache = cache
        self.references = References()
        self.digests = {"function": DigestPickler(self.references).compute_digest(function)}
        self.visited_keys: set[tuple[int, str]] = set()
        self.unpicklable_globals: dict[str, Any] = {}
        self.assignments: list[
            tuple[Any, str, Any]
        ] = []  # For setattr, after a worker has imported the modules.
        self.modules = ModuleSet()

    def add_variable(self, description: str, name: str, value: Any) -> bool:
        """Returns whether it can be pickled."""
        if isinstance(value, ctypes.CDLL) and Path(str(value._name)).is_file():
            self.digests[f"library {name}"] = compute_digest(
                read_module_file(Path(value._name), "", self.cache)
            )
        try:
            digest = DigestPickler(self.references).compute_digest(value)
        except RandomGeneratorError as error:
            raise RandomGeneratorError(f"{description}: {error}") from None
        except Exception:
            return False
        self.digests[description] = self.digests.get(description, "") + digest
        return True

    def follow_references(self) -> None:
        references, known_count = self.references, -1
        while known_count < len(self.visited_keys) + len(references.used_names):
            known_count = len(self.visited_keys) + len(references.used_names)
            for key, value in list(references.variables.items()):
                if key not in self.visited_keys and not self.add_variable(f"global {key[1]}", key[1], value):
                    self.unpicklable_globals[key[1]] = value
                self.visited_keys.add(key)
            self.modules = collect_modules(references.module_names, self.cache)
            for _, source in self.modules.sources.values():
                for name, names in scan_source(source)[1].items():
                    references.used_names |= names if name in references.used_names else set()
            for owner, name, value in list_module_variables(self.modules, references.used_names):
                description = f"variable {owner.__name__}.{name}"
                if (id(owner), name) not in self.visited_keys and self.add_variable(description, name, value):
                    self.assignments.append((owner, name, value))
                self.visited_keys.add((id(owner), name))

    def read_script(self) -> tuple[str, bytes]:
        """Returns the main script, if importing it gives the unpicklable globals as they are here."""
        main = sys.modules["__main__"]
        path = Path(getattr(main, "__file__", ""))
        source = read_module_file(path, "", self.cache) if path.is_file() else b""
        tree = ast.parse(source)
        guards = [
            node for node in tree.body if isinstance(node, ast.If) and "__main__" in ast.dump(node.test)
        ]
        other_functions = [
            node
            for node in ast.walk(tree)
            if isinstance(node, ast.FunctionDef) and node.name not in self.references.function_names
        ]
        other_names = {
            getattr(node, "id", "") for part in (*guards, *other_functions) for node in ast.walk(part)
        }
        for name, value in self.unpicklable_globals.items():
            if vars(main).get(name) is not value or not guards or name in other_names:
                raise TypeError(
                    f"the function uses the global variable {name!r}, which cannot be pickled; create it "
                    "inside the function, or in a module that the function imports"
                )
        return str(path.resolve()), source

    def pack(self) -> tuple[bytes, dict[str, str]]:
        self.follow_references()
        script = self.read_script() if self.unpicklable_globals else None
        if script:
            self.digests["script"] = compute_digest(script[1])
            self.modules = collect_modules(
                self.references.module_names | scan_source(script[1])[0], self.cache
            )
        if "argv" in self.references.used_names:
            self.digests["sys.argv"] = repr(sys.argv[1:])
        file = io.BytesIO()
        script_variables = {id(value): name for name, value in self.unpicklable_globals.items()}
        FunctionPickler(file, script_variables).dump((self.function, self.assignments))
        version = sys.version_info[:2] if self.references.function_names else None
        search_path = [
            str(Path(entry).resolve()) for entry in sys.path if not entry.startswith(sys.base_prefix)
        ]
        package = FunctionPackage(file.getvalue(), version, self.modules, search_path, sys.argv, script)
        return pickle.dumps(package, PICKLE_PROTOCOL), self.digests | self.modules.digests


def pack_function(function: Callable[..., Any], cache: FileCache) -> tuple[bytes, dict[str, str]]:
    """Returns the function for unpack_function, and the digests of its parts by their descriptions."""
    if not callable(function):
        raise TypeError(f"function has the type {type(function).__name__}; expected a callable")
    return FunctionPacker(function, cache).pack()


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
    sys.argv = package.arguments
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
