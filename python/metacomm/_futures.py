"""The futures of a Pool's calls, and the order in which Pool.as_completed yields them."""

from __future__ import annotations

import concurrent.futures
import heapq
import threading
from collections.abc import Callable
from typing import Any


class SubmittedFuture(concurrent.futures.Future[Any]):
    def __init__(self, handle_cancellation: Callable[[SubmittedFuture], None]) -> None:
        super().__init__()
        self._handle_cancellation = handle_cancellation
        self._call_id = 0

    def cancel(self) -> bool:
        if is_cancelled := super().cancel():
            self._handle_cancellation(self)
        return is_cancelled


class MapFuture(concurrent.futures.Future[Any]):
    """Of the list that Pool.map returns."""

    def __init__(self, row_count: int) -> None:
        super().__init__()
        self.values: list[Any] = [None] * row_count
        self.saved_count = 0
        self.failures: dict[int, str] = {}  # By unit id.


class CompletionQueue:
    """Orders the submitted futures that have ended by the positions of their outcomes in the log.

    In a repeated script, the latest submission may have the earliest outcome. So no future is taken until the
    dispatcher has looked for that submission in the log.
    """

    def __init__(self) -> None:
        self.condition = threading.Condition()
        self.heap: list[tuple[int, int, SubmittedFuture]] = []  # With the position and the call id.
        self.submitted_count = self.taken_count = 0
        self.matched_count: float = 0

    def add_futures(self, entries: list[tuple[int, int, SubmittedFuture]], matched_count: float) -> None:
        """The log has no outcome that precedes these for the first `matched_count` submissions."""
        with self.condition:
            for entry in entries:
                heapq.heappush(self.heap, entry)
            self.matched_count = matched_count
            self.condition.notify_all()

    def take_future(self) -> SubmittedFuture | None:
        """Waits for the next one. Returns None once all have been taken."""
        with self.condition:
            submitted_count = self.submitted_count
            while self.taken_count < self.submitted_count:
                if self.heap and self.matched_count >= submitted_count:
                    self.taken_count += 1
                    if self.taken_count == self.submitted_count:
                        self.condition.notify_all()
                    return heapq.heappop(self.heap)[2]
                self.condition.wait()
        return None
