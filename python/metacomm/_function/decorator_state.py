"""The state of a decorator's wrapper: its attributes, and the variables of its closure."""

import contextlib
import datetime
import enum
import numbers
import types
from pathlib import PurePath
from typing import Any

from .handles import get_parts

IMMUTABLE_TYPES = (
    numbers.Number,
    str,
    bytes,
    types.NoneType,
    enum.Enum,
    PurePath,
    datetime.date,
    datetime.timedelta,
    type,
    types.FunctionType,
)


def is_immutable(value: Any) -> bool:
    """A function counts as immutable, and a bound method does not."""
    if isinstance(value, (tuple, frozenset)):
        return all(map(is_immutable, value))
    if isinstance(value, types.BuiltinFunctionType):
        return isinstance(value.__self__, (types.ModuleType, types.NoneType))
    return isinstance(value, IMMUTABLE_TYPES) or type(value).__name__ in ("ufunc", "_ArrayFunctionDispatcher")


def get_cells(wrapper: Any) -> dict[str, types.CellType]:
    if not isinstance(wrapper, types.FunctionType):
        return {}
    return dict(zip(wrapper.__code__.co_freevars, wrapper.__closure__ or (), strict=True))


def get_wrapper_state(wrapper: Any) -> dict[str, Any]:
    state = {
        name: value for name, value in getattr(wrapper, "__dict__", {}).items() if not name.endswith("__")
    }
    for name, cell in get_cells(wrapper).items():
        with contextlib.suppress(ValueError):  # The cell is empty.
            state[name] = cell.cell_contents
    return state


def copy_immutable_items(container: Any) -> dict[Any, Any]:
    """A mutable item may be a cache or a sentinel."""
    items = get_parts(container).items()
    return {key: item for key, item in items if is_immutable((key, item))}


class ContainerUpdater:
    """On a worker: an assignment to `items` changes a container in place, since it may have aliases."""

    def __init__(self, wrapper: Any, name: str) -> None:
        self.wrapper, self.name = wrapper, name

    def assign_items(self, contents: tuple[Any, Any, bool]) -> None:
        """`contents` has the container's type, its items, and whether to remove other immutable ones."""
        container_type, items, removes_items = contents
        container: Any = get_wrapper_state(self.wrapper).get(self.name)
        if type(container) is not container_type:
            container = container_type.__new__(container_type)
            cell = get_cells(self.wrapper).get(self.name)
            setattr(cell or self.wrapper, "cell_contents" if cell else self.name, container)
        if isinstance(items, list):
            container[:] = items
        elif isinstance(items, set):
            container.clear()
            container.update(items)
        else:
            for key in copy_immutable_items(container) if removes_items else ():
                del get_parts(container)[key]
            get_parts(container).update(items)

    items = property(fset=assign_items)
