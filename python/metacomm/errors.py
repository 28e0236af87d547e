"""The exceptions that metacomm raises, besides TypeError and ValueError for invalid arguments."""

import warnings
from collections.abc import Iterable
from typing import Any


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

    def __init__(self, message: str, failures: dict[int, str], results: Any = None) -> None:
        super().__init__(message)
        self.failures = failures
        self.results = results


class RemoteTraceback(Exception):  # noqa: N818
    """The cause of an exception that a submitted call has raised. Its text is the traceback on the worker."""


class ResultsWarning(UserWarning):
    """The results are partial, come from an earlier revision, or are not known to agree between sites."""


def warn_of_results(messages: Iterable[str]) -> None:
    for message in messages:
        warnings.warn(message, ResultsWarning, stacklevel=3)
