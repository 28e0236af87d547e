"""Digests without the attributes that an object computes when it is first read."""

import functools
from typing import Any

from .digests import PICKLE_PROTOCOL, DigestPickler, References, compute_value_digest

# By package. Pickles include them.
LAZY_ATTRIBUTE_NAMES = {
    "pandas": {"_cache"},
    "scipy": {"_transform", "_vertex_neighbor_vertices", "_vertex_to_simplex"},
    "xarray": {"_cache"},
}


@functools.cache
def find_lazy_attributes(classes: tuple[type, ...]) -> frozenset[str]:
    names: set[str] = set()
    for base in classes:
        names.update(LAZY_ATTRIBUTE_NAMES.get(str(base.__module__).partition(".")[0], ()))
        names.update(
            name for name, value in vars(base).items() if isinstance(value, functools.cached_property)
        )
    return frozenset(names)


def remove_attributes(state: Any, names: frozenset[str]) -> Any:
    """`state` is a result of __reduce_ex__, or a part of it. An empty dict becomes None."""
    if type(state) is tuple:
        return tuple(remove_attributes(part, names) for part in state)
    if type(state) is not dict:
        return state
    items = [(name, value) for name, value in state.items() if name not in names]
    return {name: None if type(value) is dict and not value else value for name, value in items} or None


class StateDigestPickler(DigestPickler):
    def reducer_override(self, value: Any) -> Any:
        if not isinstance(value, type) and (names := find_lazy_attributes(type(value).__mro__)):
            return remove_attributes(value.__reduce_ex__(PICKLE_PROTOCOL), names)
        return super().reducer_override(value)


def compute_state_digest(value: Any) -> str | None:
    """Returns None for a random generator, or a value that cannot be pickled."""
    return compute_value_digest(value, References(), StateDigestPickler)
