"""The state of the user's loaded modules, which may differ from what importing their source gives."""

import enum
import functools
import importlib.machinery
import inspect
import re
import sys
import types
import warnings
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from .digests import DigestPickler, References, find_global_generator, is_random_generator, is_script_function
from .modules import ModuleSet
from .slots import FUNCTION_TYPES, SlotFinder, SlotWriter, get_slot_value
from .unpacking import DEFAULTS_NAMES, RefusedGenerator, get_tuple_constructor, is_stateless, unwrap_function

# Code that uses one of these may reach any variable of a module.
INTROSPECTION_NAMES = {"getattr", "vars", "globals", "eval", "__dict__"}
# Python stores an attribute __name of a class as _Class__name.
MANGLED_PREFIX_PATTERN = re.compile(r"^_[^_]\w*?(?=__)")


class WorkerObject:
    """Is unpickled as `find_object(*arguments)`."""

    def __init__(self, find_object: Callable[..., Any], *arguments: Any) -> None:
        self.reduction = find_object, arguments

    def __reduce__(self) -> tuple[Any, ...]:
        return self.reduction


class Variable(NamedTuple):
    description: str
    owner: Any  # A module, a class, an Enum's member, or the WorkerObject of a function or a slot.
    owner_id: Any
    name: str
    value: Any


def is_special_name(name: str) -> bool:
    return (name.startswith("__") and name.endswith("__")) or name == "_abc_impl"


def is_attribute_named(owner: Any, name: str, references: References) -> bool:
    """Code that names a class may call its special methods."""
    if name.startswith("_"):
        if is_special_name(name):
            return owner.__name__ in references.used_names
        if MANGLED_PREFIX_PATTERN.sub("", name) in references.used_names:
            return True
    return name in references.used_names


def is_script_patch(value: Any) -> bool:
    """Whether `value` is a function, method or property that the script has defined."""
    if isinstance(value, property):
        return any(map(is_script_function, (value.fget, value.fset, value.fdel)))
    return is_script_function(value.__func__ if isinstance(value, (classmethod, staticmethod)) else value)


def list_used_attributes(modules: ModuleSet, references: References) -> Iterator[tuple[Any, str, Any, bool]]:
    """Of modules and classes: yields the owner, name and value, and whether that is a definition."""
    owners: list[Any] = [sys.modules[name] for name in modules.sources if name in sys.modules]
    uses_any_name = not references.used_names.isdisjoint(INTROSPECTION_NAMES)
    for owner in owners:
        module_name = owner.__module__ if isinstance(owner, type) else owner.__name__
        for name, value in list(vars(owner).items()):
            identity = getattr(value, "__module__", None), getattr(value, "__name__", None)
            is_definition = identity == (module_name, name)
            if is_definition and isinstance(value, type) and not issubclass(value, enum.Enum):
                owners.append(value)
            if uses_any_name or is_attribute_named(owner, name, references):
                yield owner, name, value, is_definition


def find_source_function(
    modules: ModuleSet, value: Any, may_be_generated: bool = False
) -> types.FunctionType | None:
    """Returns the function behind the decorators of `value`, if the source of its module defines it.

    With `may_be_generated`, it may also be the constructor of a dataclass.
    """
    function = inspect.unwrap(value) if isinstance(value, FUNCTION_TYPES) else None  # type: ignore[arg-type]
    if not isinstance(function, types.FunctionType) or function.__module__ not in modules.sources:
        return None
    path = function.__code__.co_filename
    is_constructor = may_be_generated and function.__name__ == "__init__" and path.startswith("<")
    return function if is_constructor or path == modules.sources[function.__module__][0] else None


def get_tuple_defaults(description: str, tuple_type: type) -> Variable:
    """Of a named tuple. A default that is a random generator is refused only when a unit uses it."""
    constructor = get_tuple_constructor(tuple_type)
    defaults = tuple(
        RefusedGenerator(description)
        if is_random_generator(value) and not find_global_generator(value)
        else value
        for value in constructor.__defaults__ or ()
    )
    owner, name = WorkerObject(get_tuple_constructor, tuple_type), DEFAULTS_NAMES[0]
    return Variable(f"{description}.__new__.{name}", owner, id(constructor), name, defaults)


def is_descriptor(owner: Any, value: Any) -> bool:
    return isinstance(owner, type) and hasattr(value, "__get__") and not callable(value)


def list_named_variables(modules: ModuleSet, references: References) -> Iterator[Variable]:
    """Yields the used variables of modules and classes, and their functions' defaults and attributes."""
    used_names = references.used_names
    for owner, name, value, is_definition in list_used_attributes(modules, references):
        description, is_named = f"{owner.__name__}.{name}", is_attribute_named(owner, name, references)
        is_patch = is_script_patch(value)
        if is_patch or not (is_definition or is_descriptor(owner, value) or is_special_name(name)):
            yield Variable(description, owner, id(owner), name, value)
        elif is_definition and isinstance(value, enum.EnumMeta):
            for member in value.__members__.values():  # type: ignore[var-annotated]
                for key in sorted(key for key in vars(member).keys() & used_names if key[-1] != "_"):
                    yield Variable(
                        f"{description}.{member.name}.{key}", member, id(member), key, vars(member)[key]
                    )
        elif (
            is_definition
            and is_named
            and (function := find_source_function(modules, value, may_be_generated=True))
        ):
            attributes = {key: getattr(function, key) for key in DEFAULTS_NAMES if getattr(function, key)}
            attributes |= {key: item for key, item in vars(function).items() if key in used_names}
            for key, item in attributes.items():
                worker_function = WorkerObject(unwrap_function, owner, name)
                yield Variable(f"{description}.{key}", worker_function, id(function), key, item)
        elif is_definition and is_named and get_tuple_constructor(value):
            yield get_tuple_defaults(description, value)
        elif is_named and isinstance(value, property):
            if defaults := getattr(method := unwrap_function(owner, name), key := DEFAULTS_NAMES[0], None):
                worker_function = WorkerObject(unwrap_function, owner, name)
                yield Variable(f"{description}.{key}", worker_function, id(method), key, defaults)


def list_definitions(modules: ModuleSet, references: References) -> list[tuple[Any, str]]:
    """Returns the owner and name of each used function and descriptor that a worker gets from its import."""
    return [
        (owner, name)
        for owner, name, value, is_definition in list_used_attributes(modules, references)
        if (is_definition or is_descriptor(owner, value))
        and not (isinstance(value, type) or is_script_patch(value))
    ]


def list_sent_slots(modules: ModuleSet, references: References) -> Iterator[Variable]:
    finder = SlotFinder(modules, references.declarations)
    for owner, name in list_definitions(modules, references) if references.declarations.send else ():
        for slot in finder.list_slots(owner, name):
            if slot.option == "send" and not slot.is_expanded:
                writer = WorkerObject(SlotWriter, owner, name, slot.path)
                yield Variable(slot.name, writer, (id(owner), name, slot.path), "value", slot.value)


def list_sentinels(modules: ModuleSet, references: References) -> dict[int, WorkerObject]:
    """By their ids. A sent slot may refer to one, and a copy would fail the test `is`."""
    finder = SlotFinder(modules, references.declarations)
    return {
        id(slot.value): WorkerObject(get_slot_value, owner, name, slot.path)
        for owner, name in (list_definitions(modules, references) if references.declarations.send else ())
        for slot in finder.list_slots(owner, name)
        if is_stateless(slot.value) and not slot.option
    }


def list_module_variables(modules: ModuleSet, references: References) -> Iterator[Variable]:
    """Yields all that travels of the modules."""
    declarations = references.declarations
    for variable in list_named_variables(modules, references):
        if declarations.per_process and any(
            name.startswith(variable.description + ".") for name in declarations.per_process
        ):
            raise ValueError(
                f"per_process names a part of {variable.description}, which travels as a whole; name that, "
                "or move the part into a variable of its own"
            )
        if variable.description not in declarations.per_process:
            yield variable
    yield from list_sent_slots(modules, references)


@functools.cache
def compute_code_digest(code: types.CodeType) -> str:
    return DigestPickler(References()).compute_digest(code)


@functools.cache
def list_source_code(path: str, source: bytes) -> list[types.CodeType]:
    try:
        with warnings.catch_warnings():
            warnings.simplefilter("ignore")
            code_objects = [compile(source, path, "exec", dont_inherit=True)]
    except SyntaxError:
        return []
    for code in code_objects:
        code_objects += [constant for constant in code.co_consts if isinstance(constant, types.CodeType)]
    return code_objects


def check_loaded_code(modules: ModuleSet, references: References) -> None:
    """Raises ImportError if a used function is not in the source that workers would get."""
    for _, name, value, is_definition in list_used_attributes(modules, references):
        if not is_definition or not (function := find_source_function(modules, value)):
            continue
        # Another loader, such as pytest's, may rewrite the code.
        if type(function.__globals__.get("__loader__")) is not importlib.machinery.SourceFileLoader:
            continue
        path, source = modules.sources[function.__module__]
        candidates = [
            code for code in list_source_code(path, source) if code.co_name == function.__code__.co_name
        ]
        if function.__code__ not in candidates and compute_code_digest(function.__code__) not in map(
            compute_code_digest, candidates
        ):
            raise ImportError(
                f"{path} was edited after this process imported it, and its function {name} differs; call "
                f"importlib.reload on the module {function.__module__}, or start Python again"
            )
