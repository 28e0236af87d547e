"""The state of the user's loaded modules, which may differ from what importing their source gives."""

import contextlib
import dis
import enum
import functools
import importlib.machinery
import inspect
import numbers
import re
import sys
import types
import warnings
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from .decorator_settings import DecoratorUse, find_state_assignments, is_setting, list_script_sources
from .decorator_state import (
    ContainerUpdater,
    copy_immutable_items,
    get_cells,
    get_wrapper_state,
    is_immutable,
)
from .digests import (
    CACHED_FUNCTION_TYPE,
    DigestPickler,
    References,
    find_global_generator,
    is_random_generator,
    is_script_function,
)
from .handles import get_parts
from .modules import ModuleSet
from .mutations import MUTATING_METHOD_NAMES
from .unit_variables import compute_value_digest
from .unpacking import (
    DEFAULTS_NAMES,
    RefusedGenerator,
    get_cell,
    get_tuple_constructor,
    get_wrapper,
    is_stateless,
    list_wrappers,
    unwrap_function,
)

# Code that uses one of these may reach any variable of a module.
INTROSPECTION_NAMES = {"getattr", "vars", "globals", "eval", "__dict__"}
FUNCTION_TYPES = (types.FunctionType, staticmethod, classmethod, CACHED_FUNCTION_TYPE)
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
    owner: Any  # A module, a class, an Enum's member, or the WorkerObject of a function or a cell.
    owner_id: int
    name: str
    value: Any


def is_special_name(name: str, references: References) -> bool:
    return name.startswith("__") and (name.endswith("__") or references.is_legacy)


def is_attribute_named(owner: Any, name: str, references: References) -> bool:
    """Code that names a class may call its special methods."""
    if name.startswith("_"):
        if is_special_name(name, references):
            return owner.__name__ in references.used_names
        if not references.is_legacy and MANGLED_PREFIX_PATTERN.sub("", name) in references.used_names:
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


def list_module_variables(modules: ModuleSet, references: References) -> Iterator[Variable]:
    """Yields the used variables of modules and classes, and their functions' defaults and attributes."""
    used_names = references.used_names
    for owner, name, value, is_definition in list_used_attributes(modules, references):
        description, is_named = f"{owner.__name__}.{name}", is_attribute_named(owner, name, references)
        is_descriptor = isinstance(owner, type) and hasattr(value, "__get__") and not callable(value)
        is_patch = is_script_patch(value) and not references.is_legacy
        if is_patch or not (is_definition or is_descriptor or is_special_name(name, references)):
            yield Variable(description, owner, id(owner), name, value)
        elif is_definition and isinstance(value, enum.EnumMeta) and not references.is_legacy:
            for member in value.__members__.values():  # type: ignore[var-annotated]
                for key in sorted(key for key in vars(member).keys() & used_names if key[-1] != "_"):
                    yield Variable(
                        f"{description}.{member.name}.{key}", member, id(member), key, vars(member)[key]
                    )
        elif (
            is_definition
            and is_named
            and (function := find_source_function(modules, value, not references.is_legacy))
        ):
            attributes = {key: getattr(function, key) for key in DEFAULTS_NAMES if getattr(function, key)}
            attributes |= {key: item for key, item in vars(function).items() if key in used_names}
            for key, item in attributes.items():
                worker_function = WorkerObject(unwrap_function, owner, name)
                yield Variable(f"{description}.{key}", worker_function, id(function), key, item)
        elif is_definition and is_named and get_tuple_constructor(value) and not references.is_legacy:
            yield get_tuple_defaults(description, value)
        elif is_named and isinstance(value, property) and not references.is_legacy:
            if defaults := getattr(method := unwrap_function(owner, name), key := DEFAULTS_NAMES[0], None):
                worker_function = WorkerObject(unwrap_function, owner, name)
                yield Variable(f"{description}.{key}", worker_function, id(method), key, defaults)
        if is_definition and isinstance(value, FUNCTION_TYPES) and not references.is_legacy:
            yield from list_closure_settings(modules, owner, name)
        if is_definition and not references.is_legacy and "__wrapped__" in getattr(value, "__dict__", ()):
            yield from list_decorator_settings(modules, references, owner, name)


@functools.cache
def find_nonlocal_names(code: types.CodeType) -> frozenset[str]:
    """Returns the variables of its closure that `code` or a function in it assigns."""
    names = {item.argval for item in dis.get_instructions(code) if item.opname == "STORE_DEREF"}
    names.update(*(find_nonlocal_names(item) for item in code.co_consts if isinstance(item, types.CodeType)))
    return frozenset(names.intersection(code.co_freevars))


def list_cells(function: Any) -> Iterator[tuple[int, types.CellType, Any]]:
    """Yields the index, the cell and the value of each variable of a closure."""
    for index, cell in enumerate(getattr(function, "__closure__", None) or ()):
        with contextlib.suppress(ValueError):  # The cell is empty.
            yield index, cell, cell.cell_contents


def list_closure_settings(modules: ModuleSet, owner: Any, name: str) -> Iterator[Variable]:
    """Yields the scalars in the closures of a function and its decorators that only a setter assigns.

    What a call of the function itself changes, such as a counter, a flag or a cache, belongs to one process.
    """
    wrappers = list_wrappers(vars(owner)[name])
    callees = [function for function in wrappers if isinstance(function, types.FunctionType)]
    for function in callees:
        values = [value for _, _, value in list_cells(function) if isinstance(value, types.FunctionType)]
        callees += [value for value in values if value not in callees]
    for depth, function in enumerate(() if any(map(is_script_function, wrappers)) else wrappers):
        source = modules.sources.get(getattr(function, "__globals__", {}).get("__name__", ""))
        for index, cell, value in list_cells(function):
            key = function.__code__.co_freevars[index]
            if (
                source
                and isinstance(value, (numbers.Number, str, types.NoneType))
                and any(key in find_nonlocal_names(code) for code in list_source_code(*source))
                and not any(key in find_nonlocal_names(callee.__code__) for callee in callees)
            ):
                worker_cell = WorkerObject(get_cell, owner, name, depth, index)
                yield Variable(
                    f"{owner.__name__}.{name}.{key}", worker_cell, id(cell), "cell_contents", value
                )


@functools.cache
def find_enclosing_names(code: types.CodeType, path: str, source: bytes) -> frozenset[str]:
    """Returns those of the functions and classes around `code`."""
    keys = [(code.co_name, code.co_firstlineno)]
    for outer in reversed(list_source_code(path, source)[1:]):
        inner_code = [item for item in outer.co_consts if isinstance(item, types.CodeType)]
        if any((item.co_name, item.co_firstlineno) == keys[-1] for item in inner_code):
            keys.append((outer.co_name, outer.co_firstlineno))
    return frozenset(name for name, _ in keys[1:])


def find_decorator_names(modules: ModuleSet, wrapper: Any) -> frozenset[str]:
    """The result is empty unless one of `modules` defines the decorator."""
    if not isinstance(wrapper, types.FunctionType):
        return frozenset(
            base.__name__ for base in type(wrapper).__mro__ if base.__module__ in modules.sources
        )
    source = modules.sources.get(wrapper.__globals__.get("__name__", ""))
    return find_enclosing_names(wrapper.__code__, *source) if source else frozenset()


def can_copy(value: Any) -> bool:
    """A sentinel, a handle or a random generator must be that of the worker's own import."""
    if is_immutable(value):
        return True
    if type(value) in (tuple, list, set):
        return all(map(can_copy, value))
    return not is_stateless(value) and compute_value_digest(value, References()) is not None


def list_decorator_settings(
    modules: ModuleSet, references: References, owner: Any, name: str
) -> Iterator[Variable]:
    """Yields the attributes and containers of a function's wrappers that come from the script."""
    wrappers = list_wrappers(vars(owner)[name])
    for depth, wrapper in enumerate(() if any(map(is_script_function, wrappers)) else wrappers[:-1]):
        if not (decorator_names := find_decorator_names(modules, wrapper)):
            continue
        state = {
            key: value
            for key, value in get_wrapper_state(wrapper).items()
            if id(value) not in map(id, wrappers)
        }
        if not state:
            continue
        aliases = [key for key, value in list(vars(sys.modules["__main__"]).items()) if value is wrappers[0]]
        code_name = wrapper.__code__.co_name if isinstance(wrapper, types.FunctionType) else "__call__"
        use = DecoratorUse(
            tuple(source for _, source in modules.sources.values()),
            list_script_sources(),
            decorator_names,
            frozenset([name, *aliases]),
            code_name,
            frozenset([code_name, "__get__"]).union(*(code.co_names for code in references.code_objects)),
            frozenset(references.used_names | references.function_names),
        )
        worker_wrapper = WorkerObject(get_wrapper, owner, name, depth)
        for key, value in state.items():
            is_mutable = not is_immutable(value)
            names = [other for other, item in state.items() if item is value] if is_mutable else [key]
            setter_names = [
                other
                for other, item in state.items()
                if isinstance(item, types.BuiltinMethodType)
                and item.__self__ is value
                and item.__name__ in MUTATING_METHOD_NAMES
            ]
            is_read_only = is_setting(use, frozenset(names), frozenset(setter_names), is_mutable)
            assignments = find_state_assignments(use, frozenset(names), key)
            if not is_read_only and not assignments.of_script:
                continue
            description, cells = f"{owner.__name__}.{name}.{key}", get_cells(wrapper)
            updater = WorkerObject(ContainerUpdater, worker_wrapper, key)
            if is_mutable and (
                type(value) in (dict, types.SimpleNamespace) or type(value).__module__ in modules.sources
            ):
                constant_items = copy_immutable_items(value) if is_read_only else {}
                items = {
                    item_key: item
                    for item_key, item in get_parts(value).items()
                    if item_key in constant_items
                    or (assignments.is_from_script((key, item_key), item) and can_copy((item_key, item)))
                }
                if items or is_read_only:
                    yield Variable(
                        description, updater, id(value), "items", (type(value), items, is_read_only)
                    )
            elif not is_read_only and not (assignments.is_from_script((key,), value) and can_copy(value)):
                continue
            elif type(value) in (list, set):
                if can_copy(value):
                    yield Variable(
                        description, updater, id(value), "items", (type(value), value.copy(), True)
                    )
            elif key in cells:
                worker_cell = WorkerObject(get_cell, owner, name, depth, list(cells).index(key))
                yield Variable(description, worker_cell, id(cells[key]), "cell_contents", value)
            else:
                yield Variable(description, worker_wrapper, id(wrapper), key, value)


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
