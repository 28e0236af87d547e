"""The values without a typed form: a Pool's arguments, results and exceptions."""

import base64
import contextlib
import datetime
import enum
import functools
import inspect
import io
import json
import numbers
import operator
import pickle
import sys
import types
from collections.abc import Container, Iterable
from pathlib import PurePath
from typing import Any

from ._function import loading
from ._function.class_attributes import list_changed_attributes
from ._function.definitions import WorkerObject
from ._function.digests import (
    DEFINITION_TYPES,
    find_global_generator,
    find_names,
    is_importable,
    is_script_definition,
)
from ._function.loading import load_pickle
from ._function.modules import collect_modules, source_finder
from ._function.pickler import DefinitionPickler
from ._function.unit_variables import UnitVariable, is_module_function, list_methods, list_unit_variables
from ._function.unpacking import get_global_generator
from ._values import BYTES
from .errors import RefusedError, RemoteTraceback

PICKLED_SCHEMA = ("pickled", BYTES)
EXCEPTION_PREFIX = "\npickled exception: "
# With a part of the traceback, it fits the 16 KiB that the library keeps of a message.
MAX_EXCEPTION_LENGTH = 10000
# Their hashes, and so their order in a set, differ between processes, but their repr does not.
SORTED_ITEM_TYPES = (str, bytes, enum.Enum, PurePath, datetime.date)


@functools.cache
def is_own_module(name: str) -> bool:
    """Whether the module's code must travel to the workers."""
    return name == "__main__" or bool(collect_modules([name], {}).sources)


class ValuePickler(DefinitionPickler):
    """Refers to the script's functions and classes by name, so that the receiver uses its own."""

    sends_script_variables = False

    def __init__(self, file: Any, module_names: Container[str] = ()) -> None:
        super().__init__(file, module_names)
        self.classes: list[type] = []  # Those that have gone by reference.

    def reducer_override(self, value: Any) -> Any:
        if isinstance(value, type) and "<" not in value.__qualname__:
            self.classes.append(value)
        if isinstance(value, DEFINITION_TYPES) and is_script_definition(value):
            return NotImplemented
        return super().reducer_override(value)


class CopyingPickler(ValuePickler):
    """Sends the script's functions by value, with the unit's values of their global variables."""

    copies_variables = True

    def __init__(self, file: io.BytesIO, changed_names: set[str]) -> None:
        super().__init__(file, source_finder.sources)
        self.changed_names = changed_names

    def uses_changed_variable(self, helper: types.FunctionType) -> bool:
        helpers: list[Any] = [helper]
        for function in helpers:
            if not self.changed_names.isdisjoint(names := find_names(function.__code__)[0]):
                return True
            helpers += set(filter(is_module_function, map(function.__globals__.get, names))) - set(helpers)
        return False

    def reducer_override(self, value: Any) -> Any:
        if is_module_function(value) and self.uses_changed_variable(value):
            return self.reduce_function(value, is_by_value=True)
        base = ValuePickler if isinstance(value, type) else DefinitionPickler
        return base.reducer_override(self, value)


class ArgumentPickler(ValuePickler):
    """Lists the functions and classes that must travel with the arguments, with their global variables."""

    def __init__(self, file: io.BytesIO) -> None:
        super().__init__(file)
        self.definitions: dict[int, Any] = {}  # By their ids.

    def reducer_override(self, value: Any) -> Any:
        if isinstance(value, DEFINITION_TYPES) and value.__module__ != "builtins":
            if is_script_definition(value):
                outermost = getattr(sys.modules["__main__"], value.__qualname__.partition(".")[0])
                self.definitions[id(outermost)] = outermost
            elif not is_importable(value) or is_own_module(value.__module__):
                self.definitions[id(value)] = value
        elif isinstance(value, types.ModuleType):
            self.definitions[id(value)] = value
        elif module_name := find_global_generator(value):  # A copy would give each call the same numbers.
            return get_global_generator, (module_name,)
        elif isinstance(value, types.CodeType):  # A call must match its saved one after a line is inserted.
            return self.dispatch_table[types.CodeType](
                value.replace(co_filename="<argument>", co_firstlineno=1)
            )
        return super().reducer_override(value)


def is_sortable(item: Any) -> bool:
    """Another object may have an address in its repr, or refer to the set that it is in."""
    if isinstance(item, tuple):
        return all(part is None or isinstance(part, numbers.Number) or is_sortable(part) for part in item)
    return isinstance(item, SORTED_ITEM_TYPES)


class SetSortingPickler(ArgumentPickler):
    """It is slower, since only persistent_id sees a set."""

    def __init__(self, file: io.BytesIO) -> None:
        super().__init__(file)
        self.sets: dict[int, tuple[Any, WorkerObject]] = {}  # By the id of the first, which keeps it in use.

    def persistent_id(self, value: Any) -> WorkerObject | None:
        if type(value) not in (set, frozenset) or not all(map(is_sortable, value)):
            return None
        # In a cycle, pickle would give the constructor a list that is still empty.
        items = tuple(sorted(value, key=repr))
        return self.sets.setdefault(id(value), (value, WorkerObject(type(value), items)))[1]


def pickle_arguments(values: Any) -> tuple[bytes, tuple[Any, ...]]:
    """Also returns the functions and classes that must travel with them."""
    for pickler_type in (ArgumentPickler, SetSortingPickler):
        (pickler := pickler_type(file := io.BytesIO())).dump(values)
        if pickle.EMPTY_SET not in (data := file.getvalue()) and pickle.FROZENSET not in data:
            break
    return data, tuple(pickler.definitions.values())


def refuse_changed_variables(
    variables: list[UnitVariable], reader: str, may_send: bool = False, changed_attributes: Iterable[str] = ()
) -> None:
    if names := sorted(
        [*(variable.declared_name for variable in variables if variable.has_changed()), *changed_attributes]
    ):
        raise RefusedError(
            f"{reader} reads {', '.join(names)}, which a unit has changed, and the script would use its own "
            f"value. Keep the value in the result; or add per_process={json.dumps(names)} for a cache or flag"
            + (f", or send={json.dumps(names)} to return a copy" if may_send else "")
        )


def check_result_code(pickler: ValuePickler, variables: list[UnitVariable]) -> None:
    """`variables` are those of the result's functions. Only these can take copies along."""
    if methods := list(list_methods(pickler.classes)):
        method_variables = list_unit_variables((), methods, used_names := set[str]())
        attributes = list_changed_attributes(pickler.classes, used_names)
        refuse_changed_variables(method_variables, "a method of the result", changed_attributes=attributes)
    refuse_changed_variables([item for item in variables if item.is_attribute], "a function in the result")
    undeclared_variables = [
        item
        for item in variables
        if not (item.is_direct or item.declared_name in loading.call_declarations.send)
    ]
    refuse_changed_variables(undeclared_variables, "a helper of a function in the result", may_send=True)


def pickle_value(value: Any, is_result: bool = False) -> bytes:
    """On a worker. load_pickle is the inverse."""
    (pickler := ValuePickler(file := io.BytesIO(), source_finder.sources)).dump(value)
    variables = list_unit_variables(pickler.functions) if pickler.functions else []
    if is_result and loading.call_digests:
        check_result_code(pickler, variables)
    if names := {variable.name for variable in variables if variable.digest != variable.get_call_digest()}:
        CopyingPickler(file := io.BytesIO(), names).dump(value)
    return file.getvalue()


def make_exception(kind: type[BaseException], arguments: tuple[Any, ...], attributes: dict[str, Any]) -> Any:
    """Does not call __init__, whose parameters may differ from the attribute `args`."""
    error = kind.__new__(kind, *arguments)
    error.args = arguments
    for name, value in attributes.items():
        with contextlib.suppress(AttributeError):  # __new__ has set a read-only one.
            BaseException.__setattr__(error, name, value)
    return error


def get_exception_attributes(error: BaseException) -> dict[str, Any]:
    """Includes those in slots, such as errno."""
    slots = inspect.getmembers(type(error), inspect.ismemberdescriptor)
    values = {name: getattr(error, name, None) for name, _ in slots if not name.startswith("__")}
    return {name: value for name, value in values.items() if value is not None} | vars(error)


def shorten_value(value: Any, length: int) -> Any:
    """Returns the end of a long text, and the end of the repr of another long or unpicklable value."""
    if isinstance(value, (str, bytes)):
        ellipsis: Any = "..." if isinstance(value, str) else b"..."
        return value if len(value) <= length else ellipsis + value[-length:]
    with contextlib.suppress(Exception):
        if len(pickle_value(value)) <= length:
            return value
    return shorten_value(repr(value), length)


def format_exception_line(error: BaseException) -> str:
    """Returns the last line of a failure's message, from which restore_exception makes `error` again."""
    for length in (None, MAX_EXCEPTION_LENGTH, 2000, 200):
        with contextlib.suppress(Exception):
            copy: Any = error
            if length:
                arguments = tuple(shorten_value(value, length) for value in error.args)
                attributes = {
                    name: shorten_value(value, length)
                    for name, value in get_exception_attributes(error).items()
                }
                copy = WorkerObject(make_exception, type(error), arguments, attributes)
            text = base64.b64encode(data := pickle_value(copy))
            # pickle calls __init__ with `args`, which a message that __init__ has formatted would repeat.
            if len(text) <= MAX_EXCEPTION_LENGTH and (length or str(load_pickle(data)) == str(error)):
                return EXCEPTION_PREFIX + text.decode()
    return ""


def remove_exception_line(message: str) -> str:
    return message.partition(EXCEPTION_PREFIX)[0]


def restore_exception(message: str) -> BaseException | None:
    """Returns None if the unit has raised no exception that can be made here."""
    try:
        error = load_pickle(base64.b64decode(message.partition(EXCEPTION_PREFIX)[2]))
        error.__cause__ = RemoteTraceback("\n" + remove_exception_line(message).partition("\n")[2])
    except Exception:
        return None
    return error


def load_script_definition(name: str, data: bytes) -> Any:
    """A forked process has the definition already, and so has the worker that gets it back."""
    definitions = vars(sys.modules["__main__"])
    if name not in definitions:
        definitions[name] = load_pickle(data)
    return definitions[name]


def reduce_script_definition(pickler: pickle.Pickler, value: Any) -> Any:
    if not isinstance(value, DEFINITION_TYPES) or not is_script_definition(value):
        return NotImplemented
    name, _, inner_name = value.__qualname__.partition(".")
    DefinitionPickler(file := io.BytesIO()).dump(getattr(sys.modules["__main__"], name))
    outermost = WorkerObject(load_script_definition, name, file.getvalue())
    return (operator.attrgetter(inner_name), (outermost,)) if inner_name else outermost.reduction


def share_script_definitions() -> None:
    """A process that a unit spawns does not run the script, so multiprocessing sends its code by value."""
    from multiprocessing.reduction import ForkingPickler

    ForkingPickler.reducer_override = reduce_script_definition  # type: ignore[method-assign,assignment]
