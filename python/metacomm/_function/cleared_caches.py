"""Notices that the script has cleared a cache, which leaves no trace in one that only workers fill."""

import collections
import gc
import os
import types
from collections.abc import Iterable
from typing import Any

WATCHED_DICT_TYPES = dict, collections.defaultdict, collections.OrderedDict
CLEARED_DICT_SIZE = dict.__sizeof__({})


class CacheClearer:
    """Replaces the method cache_clear of a function with functools.cache."""

    # It travels with each call. It is random, since a later script may find the same workers.
    latest_clearing_id = 0

    def __init__(self, function: Any) -> None:
        self.function = function
        # The script holds the original method where it cannot be replaced, so any call may follow a clearing.
        self.has_bypass = False

    def __call__(self) -> None:
        type(self.function).cache_clear(self.function)
        record_clearing()

    def __reduce__(self) -> tuple[Any, ...]:
        return getattr, (self.function, "cache_clear")


def record_clearing() -> None:
    CacheClearer.latest_clearing_id = int.from_bytes(os.urandom(7), "big")


def list_bound_methods(functions: list[Any]) -> list[Any]:
    """Returns the existing references to the original cache_clear of `functions`."""
    return [
        item
        for item in gc.get_referrers(*functions)
        if type(item) is types.BuiltinMethodType and item.__name__ == "cache_clear"
    ]


def replace_bound_methods(methods: list[Any]) -> None:
    """In variables and attributes."""
    clearers = {id(method): method.__self__.cache_clear for method in methods}
    for namespace in gc.get_referrers(*methods):
        # The dictionary of a class must not be changed directly.
        if type(namespace) is dict and "__module__" not in namespace:
            namespace.update(
                {key: clearers[id(item)] for key, item in namespace.items() if id(item) in clearers}
            )


def watch_caches(functions: Iterable[Any]) -> None:
    new_functions = [function for function in functions if "cache_clear" not in vars(function)]
    for function in new_functions:
        function.cache_clear = CacheClearer(function)
    if not new_functions or not (methods := list_bound_methods(new_functions)):
        return
    replace_bound_methods(methods)
    del methods
    for method in list_bound_methods(new_functions):
        method.__self__.cache_clear.has_bypass = True


class CacheWatcher:
    """Finds the clearings that no CacheClearer sees."""

    def __init__(self) -> None:
        self.marked_keys: set[Any] = set()

    def check_caches(self, functions: Iterable[Any], variables: Iterable[tuple[Any, Any]]) -> None:
        """Call before each call, with its cached `functions`, and the key and value of its `variables`."""
        if any(getattr(function.cache_clear, "has_bypass", False) for function in functions):
            record_clearing()
        # An empty dict keeps the table of a removed entry until its clear().
        for key, value in variables:
            if type(value) in WATCHED_DICT_TYPES and dict.__sizeof__(value) == CLEARED_DICT_SIZE:
                value[self] = None
                del value[self]
                if key in self.marked_keys:
                    record_clearing()
                self.marked_keys.add(key)
