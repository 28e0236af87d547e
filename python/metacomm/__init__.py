"""Durable ensembles across unlike clusters: `map` and `Pool` compute, and `open` reads any run."""

import os

from ._checkpoints import load_checkpoint, save_checkpoint
from ._study import run_study
from ._table import map
from .errors import Error, RefusedError, ResultsWarning, StoppedError, UnitsFailedError
from .pool import Pool
from .results import Field, Results
from .stored_value import StoredValue

__all__ = [
    "Error",
    "Field",
    "Pool",
    "RefusedError",
    "Results",
    "ResultsWarning",
    "StoppedError",
    "StoredValue",
    "UnitsFailedError",
    "load_checkpoint",
    "map",
    "open",
    "run_study",
    "save_checkpoint",
]


def open(output_directory: str | os.PathLike[str], stage: str | None = None) -> Results:
    """Returns the results that a run has saved so far. Values are read when they are indexed.

    Of a study, it returns those of `stage`, whose rows are the unit ids.
    """
    return Results(output_directory, stage)
