"""The exceptions that metacomm raises, besides TypeError and ValueError for invalid arguments."""

from __future__ import annotations

import warnings
from collections.abc import Iterable
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from .results import Results


class Error(Exception):
    """The base class."""


class RefusedError(Error, ValueError):
    """The output directory belongs to another experiment, or the configuration is invalid."""


class StoppedError(Error):
    """The job stopped before its end. The same call resumes it."""


class UnitsFailedError(Error):
    """Some units have a durable failure instead of a result.

    `failures` maps their unit ids to their messages, which include the Python tracebacks. After
    `metacomm.map`, `results` has the outcomes of all units.
    """

    def __init__(self, message: str, failures: dict[int, str], results: Results | None = None) -> None:
        super().__init__(message)
        self.failures = failures
        self.results = results


class ResultsWarning(UserWarning):
    """The results are partial, come from an earlier revision, or are not known to agree between sites."""


def warn_of_results(messages: Iterable[str]) -> None:
    for message in messages:
        warnings.warn(message, ResultsWarning, stacklevel=3)
