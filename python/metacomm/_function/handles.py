"""Module variables that cannot be pickled, because they are or contain handles such as open files.

A worker gets the handles from its own import of the module, checks that they are the script's, and assigns
the other parts.
"""

import ctypes
import dataclasses
import io
from collections.abc import Callable
from typing import Any

CTYPES_HANDLE_TYPES = (ctypes.CDLL, vars(ctypes)["_CFuncPtr"])
ADVICE = "open it inside the function, or at the top level of its module and leave it as it is"


@dataclasses.dataclass
class PartialValue:
    description: str
    type_name: str
    object_id: int  # In the script.
    handle_name: str | None = None  # None for a container.
    parts: dict[Any, Any] | None = None  # The items or attributes of a container.
    signatures: dict[str, dict[str, Any]] = dataclasses.field(default_factory=dict)  # Of a C library.


def find_handle_name(value: Any) -> str | None:
    """Returns the path or name that identifies a lock, library, compiled function or open file."""
    if type(value).__name__.lower().endswith("lock"):
        return ""
    if isinstance(value, ctypes.CDLL):
        return str(value._name)
    if isinstance(value, io.IOBase) or hasattr(type(value), "closed"):
        return str(getattr(value, "name", "")) or None
    if callable(getattr(type(value), "filepath", None)):  # netCDF4.
        return str(value.filepath())
    name = getattr(value, "filename", None) or getattr(value, "__name__", None)
    return name if isinstance(name, str) else None


def get_parts(value: Any) -> dict[Any, Any]:
    if type(value) in (list, tuple):
        return dict(enumerate(value))
    return value if isinstance(value, dict) else getattr(value, "__dict__", {})


def get_signatures(library: ctypes.CDLL) -> dict[str, dict[str, Any]]:
    """Returns the restype and argtypes of each function, where those are scalar types."""

    def is_scalar(c_type: Any) -> bool:
        return c_type is None or getattr(ctypes, getattr(c_type, "__name__", ""), None) is c_type

    return {
        name: ({"restype": function.restype} if is_scalar(function.restype) else {})
        | ({"argtypes": function.argtypes} if all(map(is_scalar, function.argtypes or [0])) else {})
        for name, function in vars(library).items()
        if isinstance(function, CTYPES_HANDLE_TYPES)
    }


class ValueSplitter:
    """`add_part` takes a description and a value, and returns whether the value can be pickled."""

    def __init__(self, add_part: Callable[[str, Any], bool], is_own_class: Callable[[type], bool]) -> None:
        self.add_part = add_part
        self.is_own_class = is_own_class
        self.visited_ids: set[int] = set()

    def split_value(self, description: str, value: Any) -> Any:
        """Returns `value` if it can be pickled. Raises TypeError for a handle that has no name."""
        if self.add_part(description, value):
            return value
        partial = PartialValue(description, type(value).__name__, id(value))
        if not self.is_own_class(type(value)) and (name := find_handle_name(value)) is not None:
            self.add_part(description, partial.type_name)
            self.add_part(description, name)
            partial.handle_name = name
            partial.signatures = get_signatures(value) if isinstance(value, ctypes.CDLL) else {}
        elif id(value) not in self.visited_ids:
            self.visited_ids.add(id(value))
            items = list(get_parts(value).items())
            partial.parts = {key: self.split_value(f"{description}.{key}", item) for key, item in items}
            if not any(isinstance(part, PartialValue) for part in partial.parts.values()):
                raise TypeError(
                    f"the function uses the {description}, a {partial.type_name} that can be neither pickled "
                    "nor identified; create it inside the function"
                )
        return partial


def merge_value(imported: Any, value: Any, matches: dict[tuple[str, int], Any]) -> Any:
    """On a worker: returns the script's value. Raises ImportError if `imported` has other handles.

    `matches` pairs the script's objects with the worker's, since variables that share one must do so in both.
    """
    if not isinstance(value, PartialValue):
        return value
    is_same = (
        type(imported).__name__ == value.type_name
        and matches.setdefault(("script", value.object_id), imported) is imported
        and matches.setdefault(("worker", id(imported)), value.object_id) == value.object_id
    )
    if not is_same or (value.handle_name is not None and find_handle_name(imported) != value.handle_name):
        raise ImportError(
            f"the {value.description} cannot be pickled, and importing its module does not give the script's "
            f"value, {value.type_name}({value.handle_name or ''}); {ADVICE}"
        )
    for name, signature in value.signatures.items():
        for attribute, c_types in signature.items():
            setattr(getattr(imported, name), attribute, c_types)
    if value.parts is None:
        return imported
    imported_parts = get_parts(imported)
    parts = {key: merge_value(imported_parts.get(key), part, matches) for key, part in value.parts.items()}
    if type(imported) is tuple:
        return tuple(parts.values())
    if type(imported) is list:
        imported[:] = parts.values()
    else:
        imported_parts.clear()
        imported_parts.update(parts)
    return imported
