"""Notices that the script has cleared a cache, which leaves no trace in one that only workers fill."""

import collections
import contextlib
import gc
import inspect
import os
import types
from collections.abc import Container, Iterable, Iterator
from typing import Any

CLEARED_DICT_SIZES: dict[type, int] = {
    kind: dict.__sizeof__(kind()) for kind in (dict, collections.defaultdict, collections.OrderedDict)
}
# These bound the time of a call whose function uses much data.
MAX_NESTING_DEPTH = 3
MAX_SEARCHED_LENGTH = 64


class CacheClearer:
    """Replaces the method cache_clear of a function with functools.cache."""

    # It travels with each call. It is random, since a later script may find the same workers.
    latest_clearing_id = 0

    def __init__(self, function: Any) -> None:
        self.function = function
        # If the script holds the original method: the cache's count of misses, which that method resets.
        self.miss_count: int | None = None

    def check_miss_count(self) -> None:
        if self.miss_count is None:
            return
        if self.function.cache_info().misses < self.miss_count:
            record_clearing()
        if self.function.cache_info().misses == 0:
            # The cache counts this call, and the function refuses its argument.
            with contextlib.suppress(TypeError):
                self.function(**{"unexpected argument": None})
        self.miss_count = self.function.cache_info().misses

    def __call__(self) -> None:
        type(self.function).cache_clear(self.function)
        record_clearing()

    def __reduce__(self) -> tuple[Any, ...]:
        return getattr, (self.function, "cache_clear")


def record_clearing() -> None:
    CacheClearer.latest_clearing_id = int.from_bytes(os.urandom(7), "big")


def refuses_other_keywords(function: Any) -> bool:
    return type(function) is types.FunctionType and not function.__code__.co_flags & inspect.CO_VARKEYWORDS


def watch_caches(functions: Iterable[Any]) -> None:
    new_functions = [function for function in functions if "cache_clear" not in vars(function)]
    for function in new_functions:
        function.cache_clear = CacheClearer(function)
    for item in gc.get_referrers(*new_functions) if new_functions else []:
        if type(item) is types.BuiltinMethodType and item.__name__ == "cache_clear":
            owner: Any = item.__self__
            if refuses_other_keywords(owner.__wrapped__):
                owner.cache_clear.miss_count = 0


def list_dicts(
    variables: Iterable[tuple[Any, Any]], module_names: Container[str], depth: int = 0
) -> Iterator[tuple[Any, Any]]:
    """Yields those among the values, and in their entries and attributes, each with a key.

    Only the objects of classes from `module_names` are searched.
    """
    for key, value in variables:
        if type(value) in CLEARED_DICT_SIZES:
            yield key, value
            items = value
        elif type(value).__module__ in module_names and not isinstance(value, type):
            items = getattr(value, "__dict__", {})
        else:
            continue
        if depth < MAX_NESTING_DEPTH and len(items) <= MAX_SEARCHED_LENGTH:
            named_items = [((key, name), item) for name, item in items.items() if type(name) is str]
            yield from list_dicts(named_items, module_names, depth + 1)


class CacheWatcher:
    """Finds the clearings that no CacheClearer sees."""

    def __init__(self) -> None:
        self.marked_keys: set[Any] = set()

    def check_caches(
        self, functions: Iterable[Any], variables: Iterable[tuple[Any, Any]], module_names: Container[str]
    ) -> None:
        """Call before each call, with its cached `functions`, and the key and value of its `variables`."""
        for function in functions:
            if isinstance(function.cache_clear, CacheClearer):
                function.cache_clear.check_miss_count()
        # An empty dict keeps the table of a removed entry until its clear().
        for key, value in list_dicts(variables, module_names):
            if dict.__sizeof__(value) == CLEARED_DICT_SIZES[type(value)]:
                value[self] = None
                del value[self]
                if key in self.marked_keys:
                    record_clearing()
                self.marked_keys.add(key)
