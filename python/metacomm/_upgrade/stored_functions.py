"""The pickles of release 0.4.0 call these to restore the state of a decorator."""

import datetime
import enum
import numbers
import types
from pathlib import PurePath
from typing import Any

from .._function.handles import get_parts
from .._function.slots import SlotWriter, get_cells, get_part, list_wrappers

IMMUTABLE_TYPES = (
    numbers.Number,
    str,
    bytes,
    enum.Enum,
    PurePath,
    datetime.date,
    datetime.timedelta,
    type,
    types.FunctionType,
)


def get_wrapper(owner: Any, name: str, depth: int) -> Any:
    """Returns an unused object if the imported function has no such wrapper."""
    wrappers = list(list_wrappers(vars(owner).get(name)).values())
    return wrappers[depth] if depth < len(wrappers) else types.SimpleNamespace()


def get_cell(owner: Any, name: str, depth: int, index: int) -> types.CellType:
    """Returns an unused cell if the imported function has no such one."""
    cells = getattr(get_wrapper(owner, name, depth), "__closure__", None) or ()
    return cells[index] if index < len(cells) else types.CellType(None)


class ContainerUpdater:
    """An assignment to `items` changes the container `name` of a wrapper in place."""

    def __init__(self, wrapper: Any, name: str) -> None:
        is_cell = isinstance(wrapper, types.FunctionType) and name in get_cells(wrapper)
        self.wrapper, self.step = wrapper, ("cell" if is_cell else "attribute", name)

    def assign_items(self, contents: tuple[Any, Any, bool]) -> None:
        """`contents` has the container's type, its items, and whether to remove its other immutable ones."""
        container_type, items, removes_items = contents
        if type(container := get_part(self.wrapper, self.step)) is not container_type:
            container = container_type.__new__(container_type)
        if isinstance(items, dict):
            parts = get_parts(container)
            for key in [key for key, item in parts.items() if removes_items and is_immutable(item)]:
                del parts[key]
            parts.update(items)
        owner = types.SimpleNamespace(wrapper=self.wrapper)
        SlotWriter(owner, "wrapper", (self.step,)).value = container if isinstance(items, dict) else items

    items = property(fset=assign_items)


def is_immutable(value: Any) -> bool:
    if isinstance(value, (tuple, frozenset)):
        return all(map(is_immutable, value))
    return value is None or isinstance(value, IMMUTABLE_TYPES)


class GeneratorCopy(tuple[Any, ...]):
    """It is no longer read."""

    def __new__(cls, *fields: Any) -> "GeneratorCopy":
        return super().__new__(cls, fields)
