"""The checkpoints of a unit. Outside a worker they do nothing, so a model can also be called directly."""

import ctypes
from typing import Any

from ._function.loading import load_pickle
from ._library import ComputeFunction, check_status, library
from ._pickling import pickle_value


def save_checkpoint(value: Any) -> None:
    """Pickles `value` for the unit's next attempt, if a checkpoint is due. Call it after every step."""
    if library.mc_is_checkpoint_due():
        contents = pickle_value(value)
        check_status(library.mc_python_save_checkpoint(contents, ctypes.c_size_t(len(contents))))


def load_checkpoint() -> Any:
    """Returns the latest value that an earlier attempt of this unit has saved, or None."""
    copies: list[bytes] = []
    accept = ComputeFunction(
        lambda address, size: copies.append(bytes((ctypes.c_char * size).from_address(address)))
    )
    check_status(library.mc_python_load_checkpoint(accept))
    return load_pickle(copies[0]) if copies else None
