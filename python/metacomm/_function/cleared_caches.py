"""Notices the script's calls of cache_clear, which leave no trace in a cache that only workers fill."""

import os
from collections.abc import Iterable
from typing import Any


class CacheClearer:
    """Replaces the method cache_clear of a function with functools.cache."""

    # It travels with each call. It is random, since a later script may find the same workers.
    latest_clearing_id = 0

    def __init__(self, function: Any) -> None:
        self.function = function

    def __call__(self) -> None:
        type(self.function).cache_clear(self.function)
        CacheClearer.latest_clearing_id = int.from_bytes(os.urandom(7), "big")

    def __reduce__(self) -> tuple[Any, ...]:
        return getattr, (self.function, "cache_clear")


def watch_caches(functions: Iterable[Any]) -> None:
    for function in functions:
        vars(function).setdefault("cache_clear", CacheClearer(function))
