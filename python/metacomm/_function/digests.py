"""Digests of functions and values that are equal in every process, and what those refer to."""

import dataclasses
import dis
import enum
import functools
import hashlib
import operator
import re
import sys
import types
from collections.abc import Callable
from pathlib import PurePath
from typing import Any

import cloudpickle

from .cleared_caches import CacheClearer
from .declarations import Declarations
from .handles import CTYPES_HANDLE_TYPES
from .loading import get_namespace
from .unpacking import RANDOM_MODULE_NAMES, get_global_generator

PICKLE_PROTOCOL = 5
CACHED_FUNCTION_TYPE: Any = type(functools.cache(print))
GENERIC_FUNCTION_CODE = functools.singledispatch(print).__code__  # type: ignore[attr-defined]
DEFINITION_TYPES = (type, types.FunctionType, CACHED_FUNCTION_TYPE)
RANDOM_GENERATOR_TYPES = {("numpy", "Generator"), ("numpy", "RandomState"), ("random", "Random")}
IGNORED_CLASS_ATTRIBUTES = {
    "__annotate_func__",
    "__annotations_cache__",
    "__classdictcell__",
    "__dict__",
    "__doc__",
    "__firstlineno__",
    "__slotnames__",
    "__static_attributes__",
    "__weakref__",
    "_abc_impl",
}


def get_package_name(value: Any) -> str:
    """Of the type of `value`. In Cython's types, __module__ is not a str."""
    return str(type(value).__module__).partition(".")[0]


def is_named_in(module: Any, definition: Any) -> bool:
    find_attribute: Callable[[Any, str], Any] = lambda parent, name: getattr(parent, name, None)  # noqa: E731
    names = getattr(definition, "__qualname__", "").split(".")
    return functools.reduce(find_attribute, names, module) is definition


def is_importable(definition: Any) -> bool:
    module_name = definition.__module__
    return module_name != "__main__" and is_named_in(sys.modules.get(module_name), definition)


def is_script_definition(definition: Any) -> bool:
    """Whether pickle finds this function or class by its name in the script."""
    return definition.__module__ == "__main__" and is_named_in(sys.modules["__main__"], definition)


def is_script_function(value: Any) -> bool:
    return isinstance(value, types.FunctionType) and value.__globals__ is get_namespace()


def is_generic_function(function: Any) -> bool:
    """Whether functools.singledispatch has made it."""
    return getattr(function, "__code__", None) is GENERIC_FUNCTION_CODE


def get_added_attributes(cached_function: Any) -> dict[str, Any]:
    items = [item for item in vars(cached_function).items() if not isinstance(item[1], CacheClearer)]
    return {name: value for name, value in items if name != "cache_parameters" and not name.endswith("__")}


def get_member_attributes(definition: type) -> dict[str, dict[str, Any]]:
    """Returns those of an Enum's members apart from their values, by each member's name."""
    members = definition.__members__.items() if issubclass(definition, enum.Enum) else ()
    return {
        name: {key: value for key, value in vars(member).items() if key[-1] != "_"}
        for name, member in members
    }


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


def reduce_cached_property(value: Any) -> Any:
    """Before Python 3.12, it has a lock. Returns NotImplemented for any other value."""
    if type(value) is not functools.cached_property or "lock" not in vars(value):
        return NotImplemented
    return type(value), (value.func,), {key: item for key, item in vars(value).items() if key != "lock"}


class SequenceStateError(TypeError):
    """A function advances a random generator or an iterator, of which each worker would have a copy."""


def is_random_generator(value: Any) -> bool:
    return (get_package_name(value), type(value).__name__) in RANDOM_GENERATOR_TYPES


def find_global_generator(value: Any) -> str | None:
    """Returns the module whose functions draw from the generator `value`. Each worker has its own."""
    for name in RANDOM_MODULE_NAMES:
        if name in sys.modules and value is get_global_generator(name):
            return name
    return None


@dataclasses.dataclass
class References:
    """What a function depends on."""

    declarations: Declarations = dataclasses.field(default_factory=Declarations)
    variables: dict[tuple[int, str], Any] = dataclasses.field(default_factory=dict)  # By namespace and name.
    script_definitions: dict[str, Any] = dataclasses.field(default_factory=dict)  # At its top level, by name.
    module_names: set[str] = dataclasses.field(default_factory=set)
    used_names: set[str] = dataclasses.field(default_factory=set)  # Of variables and attributes.
    function_names: set[str] = dataclasses.field(default_factory=set)  # Of those that travel by value.
    strings: set[str] = dataclasses.field(default_factory=set)  # Constants, values and paths.
    code_objects: set[types.CodeType] = dataclasses.field(default_factory=set)  # Those that travel by value.
    # A function that calls globals(), by the id of that dict.
    reflected_namespaces: dict[int, Any] = dataclasses.field(default_factory=dict)
    # By their ids.
    arrays: dict[int, Any] = dataclasses.field(default_factory=dict)
    seed_sequences: dict[int, Any] = dataclasses.field(default_factory=dict)


class DigestPickler(cloudpickle.CloudPickler):
    """Hashes a value, without what varies between processes: file names, line numbers, the order of sets."""

    def __init__(self, references: References, allows_iterators: bool = False) -> None:
        self.hash = hashlib.sha256()
        super().__init__(types.SimpleNamespace(write=self.hash.update), PICKLE_PROTOCOL)
        self.references = references
        self.allows_iterators = allows_iterators
        self.definition_indices: dict[int, int] = {}

    def compute_digest(self, value: Any) -> str:
        self.dump(value)
        return self.hash.hexdigest()

    def reducer_override(self, value: Any) -> Any:
        reduction = reduce_cached_property(value)
        return super().reducer_override(value) if reduction is NotImplemented else reduction

    def add_script_definition(self, definition: Any) -> None:
        if is_script_definition(definition) and "." not in definition.__qualname__:
            self.references.script_definitions[definition.__qualname__] = definition

    def persistent_id(self, value: Any) -> Any:
        if isinstance(value, (str, PurePath)):
            self.references.strings.add(str(value))
            return None if isinstance(value, str) else str(value)
        package_name, type_name = get_package_name(value), type(value).__name__
        if package_name == "numpy" and type_name in ("ndarray", "SeedSequence"):
            (self.references.arrays if type_name == "ndarray" else self.references.seed_sequences)[
                id(value)
            ] = value
        # The state of xarray's lazy variables includes random ids.
        if type_name == "SerializableLock":
            return type_name
        if (package_name, type_name) == ("xarray", "CachingFileManager"):
            return value._opener, value._args, repr(value._mode), value._kwargs
        if (
            package_name in ("builtins", "itertools")
            and hasattr(type(value), "__next__")
            and not self.allows_iterators
        ):
            raise SequenceStateError(
                f"the function depends on an iterator of the type {type_name}, whose copies would give all "
                "workers the same items; make them a column of the table"
            )
        if is_random_generator(value):
            if module_name := find_global_generator(value):
                return module_name
            raise SequenceStateError(
                "the function depends on a random generator, whose copies would give all workers the same "
                "numbers; create one inside the function, with a seed from the table"
            )
        if isinstance(value, CTYPES_HANDLE_TYPES):  # cloudpickle may accept one, but cannot restore it.
            self.references.strings.add(str(vars(value).get("_name", "")))
            raise TypeError("a ctypes library or function cannot be pickled")
        if isinstance(value, (set, frozenset)):
            return sorted(DigestPickler(self.references).compute_digest(item) for item in value)
        if isinstance(value, types.CodeType):
            self.references.used_names.update(value.co_names)
            self.references.code_objects.add(value)
            self.references.function_names.add(value.co_name)
            counts = (
                value.co_argcount,
                value.co_kwonlyargcount,
                getattr(value, "co_exceptiontable", b"").hex(),
            )
            return value.co_code.hex(), value.co_consts, repr((value.co_names, value.co_varnames, counts))
        if isinstance(value, types.ModuleType):
            if value.__name__ not in sys.modules:  # It goes by value.
                if (
                    self.definition_indices.setdefault(id(value), index := len(self.definition_indices))
                    < index
                ):
                    return self.definition_indices[id(value)]
                return [item for item in vars(value).items() if not item[0].endswith("__")]
            self.references.module_names.add(value.__name__)
            return value.__name__
        if not callable(value):
            return None
        if isinstance(value, (operator.attrgetter, operator.methodcaller)):
            self.references.used_names.update(re.findall(r"\w+", repr(value)))
        if not isinstance(value, (type, types.FunctionType)):
            # A compiled or cached function has state that is not part of its meaning.
            self.references.module_names.add(getattr(value, "__module__", None) or "")
            self.references.used_names.add(str(getattr(value, "__name__", "")))
            wrapped = getattr(value, "__dict__", {}).get("__wrapped__")
            if type(value) is CACHED_FUNCTION_TYPE:
                self.add_script_definition(value)
                if (added_attributes := get_added_attributes(value)) and not is_importable(value):
                    return wrapped, added_attributes
            is_transparent = type(value) is CACHED_FUNCTION_TYPE or get_package_name(value) == "numba"
            return (
                (wrapped, repr(getattr(value, "targetoptions", None))) if wrapped and is_transparent else None
            )
        if (is_importable(value) and not is_script_function(value)) or value.__module__ == "builtins":
            self.references.module_names.add(value.__module__)
            self.references.used_names.update(value.__qualname__.split("."))
            return f"{value.__module__}.{value.__qualname__}"
        if id(value) in self.definition_indices:
            return self.definition_indices[id(value)]
        self.definition_indices[id(value)] = len(self.definition_indices)
        self.add_script_definition(value)
        if isinstance(value, type):
            names = sorted(vars(value).keys() - IGNORED_CLASS_ATTRIBUTES)
            attributes = [(name, vars(value)[name]) for name in names]
            attributes += [item for item in get_member_attributes(value).items() if item[1]]
            return value.__name__, value.__bases__, attributes
        if is_generic_function(value):
            return list(vars(value)["registry"].items())
        variables, module_names = find_names(value.__code__)
        self.references.module_names |= module_names
        if "globals" in variables:
            self.references.reflected_namespaces[id(value.__globals__)] = value
        for name in sorted(variables & value.__globals__.keys()):
            self.references.variables[id(value.__globals__), name] = value.__globals__[name]
        return value.__code__, value.__defaults__, value.__kwdefaults__, value.__closure__, vars(value)


def compute_value_digest(
    value: Any, references: References, pickler_type: type[DigestPickler] = DigestPickler
) -> str | None:
    """Returns None for a random generator, or a value that cannot be pickled."""
    try:
        return pickler_type(references, allows_iterators=True).compute_digest(value)
    except Exception:
        return None
