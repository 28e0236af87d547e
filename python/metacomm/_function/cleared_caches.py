"""Repeats on the workers the script's calls of cache_clear on a function with functools.cache."""

import functools
import os
import sys
from collections.abc import Iterable
from typing import Any

# By the module and qualified name of a function: a random id of the script's latest call of cache_clear.
ClearingIds = dict[tuple[str, str], bytes]

# On a worker: those that it has repeated.
applied_ids: ClearingIds = {}


class CacheClearer:
    """Replaces the method cache_clear, whose call leaves no trace in a cache that only workers fill."""

    total_call_count = 0

    def __init__(self, function: Any) -> None:
        self.function = function
        self.clearing_id = b""

    def __call__(self) -> None:
        type(self.function).cache_clear(self.function)
        self.clearing_id = os.urandom(8)
        CacheClearer.total_call_count += 1

    def __reduce__(self) -> tuple[Any, ...]:
        return getattr, (self.function, "cache_clear")


def watch_caches(functions: Iterable[Any]) -> ClearingIds:
    """Returns the ids of those that the script has cleared since an earlier call."""
    clearing_ids = {}
    for function in functions:
        clearer = vars(function).setdefault("cache_clear", CacheClearer(function))
        if isinstance(clearer, CacheClearer) and clearer.clearing_id:
            key = str(function.__module__), getattr(function, "__qualname__", "")
            clearing_ids[key] = clearer.clearing_id
    return clearing_ids


def clear_caches(clearing_ids: ClearingIds) -> None:
    """On a worker. A function that travels by value has arrived with an empty cache."""
    for (module_name, name), _ in clearing_ids.items() - applied_ids.items():
        path = *name.split("."), "cache_clear"
        module: Any = sys.modules.get(module_name)
        if clear_cache := functools.reduce(lambda owner, key: getattr(owner, key, None), path, module):
            clear_cache()
    applied_ids.update(clearing_ids)
