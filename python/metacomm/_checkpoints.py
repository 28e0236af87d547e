"""The checkpoints of a unit. Outside a worker they do nothing, so a model can also be called directly."""

import ctypes
import io
import pickle
from typing import Any

from ._function.definitions import WorkerObject
from ._function.loading import DefinitionUnpickler, load_pickle
from ._function.modules import source_finder
from ._function.unit_variables import list_unit_variables, restore_variable
from ._library import ComputeFunction, check_status, library
from ._pickling import ValuePickler


def pickle_checkpoint(value: Any) -> bytes:
    """Adds the global variables of the functions in `value`, which refers to their objects by index."""
    (pickler := ValuePickler(file := io.BytesIO(), source_finder.sources)).dump(value)
    if not pickler.functions or not (variables := list(list_unit_variables(pickler.functions))):
        return file.getvalue()
    indices = {id(variable.value): index for index, variable in enumerate(variables)}

    class CheckpointPickler(ValuePickler):
        has_variables = False

        def persistent_id(self, item: Any) -> int | None:
            return indices.get(id(item)) if self.has_variables else None

    (checkpoint_pickler := CheckpointPickler(file := io.BytesIO(), source_finder.sources)).dump(variables)
    checkpoint_pickler.has_variables = True
    checkpoint_pickler.dump(value)
    return pickle.dumps(WorkerObject(unpickle_checkpoint, file.getvalue()))


def unpickle_checkpoint(data: bytes) -> Any:
    class CheckpointUnpickler(DefinitionUnpickler):
        def persistent_load(self, index: Any) -> Any:
            return values[index]

    unpickler = CheckpointUnpickler(data)
    values = list(map(restore_variable, unpickler.load()))
    return unpickler.load()


def save_checkpoint(value: Any) -> None:
    """Pickles `value` for the unit's next attempt, if a checkpoint is due. Call it after every step."""
    if library.mc_is_checkpoint_due():
        contents = pickle_checkpoint(value)
        check_status(library.mc_python_save_checkpoint(contents, ctypes.c_size_t(len(contents))))


def load_checkpoint() -> Any:
    """Returns the latest value that an earlier attempt of this unit has saved, or None."""
    copies: list[bytes] = []
    accept = ComputeFunction(
        lambda address, size: copies.append(bytes((ctypes.c_char * size).from_address(address)))
    )
    check_status(library.mc_python_load_checkpoint(accept))
    return load_pickle(copies[0]) if copies else None
