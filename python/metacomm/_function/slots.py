"""The state of a module's function that no variable names: closure cells, and the attributes of wrappers.

It travels only if the option send names it. _import_check.py compares the rest with a fresh import.
"""

import contextlib
import types
from collections.abc import Iterator
from typing import Any, NamedTuple

from .declarations import Declarations
from .digests import (
    CACHED_FUNCTION_TYPE,
    References,
    find_global_generator,
    get_added_attributes,
    is_generic_function,
    is_importable,
    is_random_generator,
)
from .handles import find_handle_name, get_parts
from .lazy_attributes import StateDigestPickler
from .modules import ModuleSet
from .unpacking import DEFAULTS_NAMES, copy_container, register_implementations

FUNCTION_TYPES = (types.FunctionType, staticmethod, classmethod, CACHED_FUNCTION_TYPE)
MAX_HANDLE_DEPTH = 8  # Of a handle within a value.

# From an object to a part of it: "cell", "attribute" or "item", and the name or key.
Step = tuple[str, Any]


class Slot(NamedTuple):
    name: str  # For send and per_process.
    path: tuple[Step, ...]  # From the function.
    value: Any
    option: str  # "send", "per_process", or empty.
    is_expanded: bool = False  # Its items are slots too.


def get_cells(function: Any) -> dict[str, types.CellType]:
    return dict(zip(function.__code__.co_freevars, function.__closure__ or (), strict=True))


def get_part(holder: Any, step: Step) -> Any:
    """Returns None for a missing one."""
    kind, key = step
    try:
        if kind == "cell":
            return get_cells(holder)[key].cell_contents
        return holder[key] if kind == "item" else getattr(holder, key)
    except (LookupError, AttributeError, ValueError):
        return None


def get_slot_value(owner: Any, name: str, path: tuple[Step, ...]) -> Any:
    value = vars(owner)[name]
    for step in path:
        value = get_part(value, step)
    return value


class SlotWriter:
    """On a worker: its attribute `value` stands for a slot of the function `name` of `owner`."""

    def __init__(self, owner: Any, name: str, path: tuple[Step, ...]) -> None:
        holder = get_slot_value(owner, name, path[:-1])
        vars(self).update(holder=holder, step=path[-1], value=get_part(holder, path[-1]))

    def __setattr__(self, name: str, value: Any) -> None:
        """Changes a container or an object in place, since the decorator may have other references to it."""
        holder, (kind, key), imported = vars(self).values()
        if imported is value or copy_container(imported, value):
            return
        if key == "registry" and is_generic_function(holder):
            register_implementations(holder, value)
        elif type(imported) is type(value) and has_plain_attributes(value):
            copy_container(vars(imported), vars(value))
        elif kind == "cell":
            get_cells(holder)[key].cell_contents = value
        elif kind == "item":
            holder[key] = value
        else:
            setattr(holder, key, value)


def has_plain_attributes(value: Any) -> bool:
    """Whether its __dict__ is all of its state."""
    kind: Any = type(value)
    is_plain = kind.__new__ is object.__new__ and not hasattr(kind, "__slots__")
    return kind is types.SimpleNamespace or (is_plain and hasattr(value, "__dict__"))


def list_wrappers(function: Any) -> dict[tuple[Step, ...], Any]:
    """Returns `function` and each function that it wraps, by their paths."""
    wrappers = [((), function)]  # type: list[tuple[tuple[Step, ...], Any]]
    for path, wrapper in wrappers:
        if isinstance(wrapper, property):
            names = ["fget", "fset", "fdel"]
        elif isinstance(wrapper, (staticmethod, classmethod)):
            names = ["__func__"]
        else:
            names = ["__wrapped__"] if "__wrapped__" in getattr(wrapper, "__dict__", ()) else []
        for name in names:
            if (inner := getattr(wrapper, name)) is not None and all(
                inner is not item[1] for item in wrappers
            ):
                wrappers.append(((*path, ("attribute", name)), inner))
    return dict(wrappers)


class SlotFinder:
    def __init__(self, modules: ModuleSet, declarations: Declarations) -> None:
        self.module_names, self.declarations = modules.sources.keys(), declarations
        self.source_paths = {path for path, _ in modules.sources.values()}

    def is_own_function(self, value: Any) -> bool:
        return isinstance(value, types.FunctionType) and value.__code__.co_filename in self.source_paths

    def list_parts(self, holder: Any, has_only_cells: bool) -> Iterator[tuple[Step, Any, int]]:
        """Also yields the id of each part's cell, or 0. The wrappers of installed packages have none."""
        attributes: dict[str, Any] = {}
        if type(holder) is CACHED_FUNCTION_TYPE:
            attributes = get_added_attributes(holder)
        elif is_generic_function(holder):
            attributes = {"registry": dict(holder.registry)}
        elif self.is_own_function(holder) or type(holder).__module__ in self.module_names:
            attributes = {key: item for key, item in get_parts(holder).items() if not key.endswith("__")}
        if self.is_own_function(holder):
            attributes |= {key: getattr(holder, key) for key in DEFAULTS_NAMES if getattr(holder, key)}
            for key, cell in get_cells(holder).items():
                with contextlib.suppress(ValueError):  # The cell is empty.
                    if key != "__class__":
                        yield ("cell", key), cell.cell_contents, id(cell)
        for key, item in () if has_only_cells else attributes.items():
            yield ("attribute", key), item, 0

    def expand_slot(self, name: str, path: tuple[Step, ...], value: Any, option: str) -> Iterator[Slot]:
        """Yields the slot, and its items if a declaration names one of them."""
        if self.declarations.has_name(name):
            option = "send" if name in self.declarations.send else "per_process"
        is_expanded = self.declarations.selects_part_of(name) and (
            isinstance(value, dict) or has_plain_attributes(value)
        )
        yield Slot(name, path, value, option, is_expanded)
        for key, item in list(get_parts(value).items()) if is_expanded else ():
            step = "item" if isinstance(value, dict) else "attribute", key
            yield from self.expand_slot(f"{name}.{key}", (*path, step), item, option)

    def list_slots(self, owner: Any, name: str) -> list[Slot]:
        """Of the function or descriptor `name` of the module or class `owner`."""
        definition, function_name = vars(owner).get(name), f"{owner.__name__}.{name}"
        if type(definition) is types.FunctionType and not (definition.__closure__ or vars(definition)):
            return []
        option = "per_process" if function_name in self.declarations.per_process else ""
        holders = [(function_name, *item) for item in list_wrappers(definition).items()]
        wrapper_ids = {id(holder) for _, _, holder in holders}
        # The attributes and defaults of this one travel as variables.
        innermost = holders[-1][2] if isinstance(definition, (*FUNCTION_TYPES, property)) else None
        slots, visited_ids = list[Slot](), set(wrapper_ids)
        for holder_name, path, holder in holders:
            for step, value, cell_id in self.list_parts(holder, holder is innermost):
                if id(value) in wrapper_ids or cell_id in visited_ids:
                    continue
                visited_ids.add(cell_id or id(holder))
                slot_name = f"{holder_name}.{step[1]}"
                slots += self.expand_slot(slot_name, (*path, step), value, option)
                is_helper = self.is_own_function(value) and not is_importable(value)
                if is_helper and id(value) not in visited_ids and not self.declarations.has_name(slot_name):
                    visited_ids.add(id(value))
                    holders.append((slot_name, (*path, step), value))
        return slots

    def compute_digests(self, owner: Any, name: str) -> dict[str, str]:
        """By the names of the slots. That of a sent one only shows that it exists."""
        slots = self.list_slots(owner, name)
        # An object with several names has the declaration of any of them.
        slots.sort(key=lambda slot: not (slot.is_expanded or slot.option))
        aliases = (
            {id(wrapper): "" for wrapper in list_wrappers(vars(owner).get(name)).values()} if slots else {}
        )
        for slot in slots:
            if type(slot.value).__hash__ is None or has_plain_attributes(slot.value):
                aliases.setdefault(id(slot.value), slot.name)
        digests: dict[str, str] = {}
        for slot in slots:
            if slot.option == "per_process":
                continue
            if slot.option or slot.is_expanded:
                digest = type(slot.value).__name__
            elif (digest := aliases.get(id(slot.value), slot.name)) == slot.name:
                digest = self.compute_digest(slot.value, aliases)
            digests[slot.name] = digests.get(slot.name, "") + digest
        return digests

    def compute_digest(self, value: Any, aliases: dict[int, str], depth: int = 0) -> str:
        """A handle counts by its type and name."""
        with contextlib.suppress(Exception):
            return SlotPickler(self, aliases, value).compute_digest(value)
        if (name := find_handle_name(value)) is not None or depth == MAX_HANDLE_DEPTH:
            return f"{type(value).__name__} {name}"
        return ascii(
            [
                (
                    self.compute_digest(key, {}),
                    aliases.get(id(part)) or self.compute_digest(part, aliases, depth + 1),
                )
                for key, part in get_parts(value).items()
            ]
        )


class SlotPickler(StateDigestPickler):
    """Refers to the other slots by the names in `aliases`."""

    def __init__(self, finder: SlotFinder, aliases: dict[int, str], value: Any) -> None:
        super().__init__(References(), allows_iterators=True)
        self.finder, self.aliases, self.value = finder, aliases, value

    def persistent_id(self, value: Any) -> Any:
        if type(value) is str:  # Which equal constants are one object depends on the bytecode cache.
            return ascii(value).encode()
        if id(value) in self.aliases and value is not self.value:
            return self.aliases[id(value)].encode()
        if self.finder.is_own_function(value):
            return value.__code__
        if is_random_generator(value) and not find_global_generator(value):
            return None
        return super().persistent_id(value)
