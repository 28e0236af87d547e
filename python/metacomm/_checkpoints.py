"""The checkpoints of a unit. Outside a worker they do nothing, so a model can also be called directly."""

import ctypes
import io
import pickle
import sys
from typing import Any

from ._function.definitions import WorkerObject
from ._function.lazy_attributes import compute_state_digest
from ._function.loading import DefinitionUnpickler, get_namespace, load_pickle
from ._function.modules import source_finder
from ._function.unit_variables import list_unit_variables
from ._library import ComputeFunction, check_status, library
from ._pickling import ValuePickler


def pickle_checkpoint(value: Any) -> bytes:
    """Adds the digests of the global variables of the functions in `value`, which has their indices."""
    (pickler := ValuePickler(file := io.BytesIO(), source_finder.sources)).dump(value)
    if not pickler.functions or not (variables := list_unit_variables(pickler.functions)):
        return file.getvalue()
    indices = {id(variable.value): index for index, variable in enumerate(variables)}

    class CheckpointPickler(ValuePickler):
        def persistent_id(self, item: Any) -> int | None:
            return indices.get(id(item))

    CheckpointPickler(file := io.BytesIO(), source_finder.sources).dump(value)
    digests = [
        (variable.module_name, variable.name, compute_state_digest(variable.value)) for variable in variables
    ]
    return pickle.dumps(WorkerObject(unpickle_checkpoint, file.getvalue(), digests))


def unpickle_checkpoint(data: bytes, digests: list[tuple[str, str, str | None]]) -> Any:
    """Returns None if a variable differs: it may be the unit's state, or describe the earlier process."""
    values = [get_namespace(module_name).get(name) for module_name, name, _ in digests]
    for value, (_, name, digest) in zip(values, digests, strict=True):
        if digest is None or compute_state_digest(value) != digest:
            print(
                "metacomm: the unit starts again, because a function in its checkpoint uses the global "
                f"variable {name!r}, which has changed; keep that value in the checkpoint instead",
                file=sys.stderr,
            )
            return None

    class CheckpointUnpickler(DefinitionUnpickler):
        def persistent_load(self, index: Any) -> Any:
            return values[index]

    return CheckpointUnpickler(data).load()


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
