"""Finds the attributes of the user's classes that a unit has changed."""

from collections.abc import Container, Iterable
from typing import Any

from . import loading
from .lazy_attributes import compute_state_digest
from .modules import source_finder

# On a worker: the digests as of the current call's arrival, by class and name.
call_attribute_digests: dict[type, dict[str, str | None]] = {}


def is_own_class(value: Any) -> bool:
    return isinstance(value, type) and (
        value.__module__ == "__main__" or value.__module__ in source_finder.sources
    )


def compute_attribute_digests(kind: type, names: Container[str] | None) -> dict[str, str | None]:
    """Of the data attributes in `names`, or of all."""
    return {
        name: compute_state_digest(value)
        for name, value in vars(kind).items()
        if (names is None or name in names)
        and not (name.endswith("__") or hasattr(type(value), "__get__"))
        and f"{kind.__name__}.{name}" not in loading.call_declarations.per_process
    }


def record_class_attributes(used_names: Iterable[str] | None) -> None:
    names = None if used_names is None else set(used_names)
    values = (value for variables in loading.call_variables.values() for value in variables.values())
    classes = {base for kind in filter(is_own_class, values) for base in filter(is_own_class, kind.__mro__)}
    call_attribute_digests.clear()
    call_attribute_digests.update((kind, compute_attribute_digests(kind, names)) for kind in classes)


def list_changed_attributes(classes: Iterable[type], names: Container[str]) -> list[str]:
    """Returns those in `names`, each as CLASS.NAME. Also covers the bases, and the classes in `names`."""
    bases = {base for kind in classes for base in kind.__mro__}
    return [
        f"{kind.__name__}.{name}"
        for kind, digests in call_attribute_digests.items()
        if kind in bases or kind.__name__ in names
        for name, digest in compute_attribute_digests(kind, names).items()
        if digests.get(name, "") != digest
    ]
