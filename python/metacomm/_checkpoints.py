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
from ._function.numeric_caches import find_computational_code, is_numeric_cache, is_used_only_by
from ._function.unit_variables import list_unit_variables
from ._function.unpacking import copy_container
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

    caches = {index: dict(item.value) for index, item in enumerate(variables) if is_numeric_cache(item)}
    caches = caches if caches and find_computational_code(value) else {}
    CheckpointPickler(file := io.BytesIO(), source_finder.sources).dump((value, caches))
    digests = [
        (variable.module_name, variable.name, compute_state_digest(variable.value)) for variable in variables
    ]
    return pickle.dumps(WorkerObject(unpickle_checkpoint, file.getvalue(), digests, list(caches)))


def report_changed_variable(name: str) -> None:
    print(
        "metacomm: the unit starts again, because a function in its checkpoint uses the global "
        f"variable {name!r}, which has changed; keep that value in the checkpoint instead",
        file=sys.stderr,
    )


def unpickle_checkpoint(
    data: bytes, digests: list[tuple[str, str, str | None]], cache_indices: list[int]
) -> Any:
    """Returns None if a variable differs: it may be the unit's state, or describe the earlier process.

    `data` has the items of the variables at `cache_indices`.
    """
    values = [get_namespace(module_name).get(name) for module_name, name, _ in digests]
    changed_indices = []
    for index, (_, name, digest) in enumerate(digests):
        if digest is None or compute_state_digest(values[index]) != digest:
            if index not in cache_indices or type(values[index]) is not dict:
                return report_changed_variable(name)
            changed_indices.append(index)

    class CheckpointUnpickler(DefinitionUnpickler):
        def persistent_load(self, index: Any) -> Any:
            return values[index]

    value, caches = CheckpointUnpickler(data).load()
    code_objects = find_computational_code(value) if changed_indices else set()
    for module_name, name, _ in (digests[index] for index in changed_indices):
        if not is_used_only_by(code_objects, get_namespace(module_name), name):
            return report_changed_variable(name)
    for index in changed_indices:
        copy_container(values[index], caches[index])
    return value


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
