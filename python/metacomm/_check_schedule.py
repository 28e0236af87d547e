"""Selects the calls of a Pool that get a ScriptCheck."""

import collections
import contextlib
import gc
import hashlib
import itertools
import math
import pickle
import threading
import time
from collections.abc import Iterable
from typing import Any

from ._function.digests import PICKLE_PROTOCOL
from ._script_check import ScriptCheck

MAX_HASHED_BUFFER_SIZE = 1 << 16
MAX_HASHED_RESULT_COUNT = 16  # For each cached function.
MAX_PENDING_COUNT = 8  # For each function. A pending check has a process and a socket.
# Optional checks may take this long in all, plus this share of the Pool's lifetime.
BASE_BUDGET_SECONDS, BUDGET_SHARE = 0.5, 0.05

# By the id of each result: the result, which keeps that id in use, and its digest.
MemoizedResults = dict[int, tuple[Any, bytes]]


def hash_memoized_results(functions: list[Any]) -> MemoizedResults:
    """Covers the first mutable results that functools.cache keeps, apart from their large arrays."""
    digests: MemoizedResults = {}
    for function in functions:
        referents = [item for item in gc.get_referents(function) if item is not vars(function)]
        results: Iterable[Any] = referents
        if function.cache_parameters()["maxsize"] is None:
            results = (result for cache in referents if type(cache) is dict for result in cache.values())
        else:  # The keys are among the referents.
            results = filter(is_mutable, results)
        for result in filter(is_mutable, list(itertools.islice(results, MAX_HASHED_RESULT_COUNT))):
            with contextlib.suppress(Exception):
                data = pickle.dumps(result, PICKLE_PROTOCOL, buffer_callback=is_small_buffer)
                digests[id(result)] = result, hashlib.sha256(data).digest()
    return digests


def is_mutable(result: Any) -> bool:
    return not callable(result) and (type(result).__hash__ is None or hasattr(result, "__dict__"))


def is_small_buffer(buffer: pickle.PickleBuffer) -> bool:
    return memoryview(buffer).nbytes <= MAX_HASHED_BUFFER_SIZE


class CheckSchedule:
    """Requires a check for a function's first call, and after the script has changed a memoized result.

    The calls 2, 4, 8, ... and those with a new memoized result get an optional one, within a time budget.
    The calls that are made while a check is pending do not count.
    """

    def __init__(self) -> None:
        self.lock = threading.Lock()  # Checks end on the dispatcher's thread.
        self.start_time, self.spent_seconds = time.monotonic(), 0.0
        # By the key of each function.
        self.call_counts: collections.Counter[Any] = collections.Counter()
        self.pending_counts: collections.Counter[Any] = collections.Counter()
        self.memoized_results: dict[Any, MemoizedResults] = {}

    def count_call(self, key: Any, results: MemoizedResults) -> float:
        """Returns the max_unit_seconds of its check, or 0 for no check."""
        with self.lock:
            previous = self.memoized_results.get(key)
            if previous is None or any(
                previous.get(id(item[0]), item)[1] != item[1] for item in results.values()
            ):
                self.call_counts[key] = 1
                return math.inf if self.pending_counts[key] < MAX_PENDING_COUNT else 0
            self.memoized_results[key] = results
            if self.pending_counts[key]:
                return 0
            self.call_counts[key] += 1
            if self.call_counts[key].bit_count() > 1 and results.keys() <= previous.keys():
                return 0
            budget_seconds = BASE_BUDGET_SECONDS + BUDGET_SHARE * (time.monotonic() - self.start_time)
            return max(budget_seconds - self.spent_seconds, 0)

    def begin_check(self, key: Any, results: MemoizedResults) -> None:
        with self.lock:
            self.pending_counts[key] += 1
            self.memoized_results[key] = results

    def end_check(self, key: Any, check: ScriptCheck) -> None:
        with self.lock:
            self.pending_counts[key] -= 1
            is_optional = check.max_unit_seconds < math.inf
            self.spent_seconds += check.elapsed_seconds if is_optional else 0
            if not check.has_passed:
                self.memoized_results.pop(key, None)
