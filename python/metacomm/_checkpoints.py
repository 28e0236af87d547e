"""The checkpoints of a unit. Outside a worker they do nothing, so a model can also be called directly."""

import ctypes
import io
import json
import pickle
import sys
from typing import Any

from ._function import loading
from ._function.definitions import WorkerObject
from ._function.lazy_attributes import compute_state_digest
from ._function.loading import DefinitionUnpickler, get_namespace, load_pickle
from ._function.modules import source_finder
from ._function.unit_variables import get_declared_name, list_unit_variables
from ._library import ComputeFunction, check_status, library
from ._pickling import ValuePickler
from .errors import RefusedError

# By module and name: the digests of global variables at the running unit's load_checkpoint.
loaded_digests: dict[tuple[str, str], str | None] = {}
# The variables that the functions in this process's checkpoints have read. None before its first unit, which
# takes the digests of all. Another one gets its digest at the first checkpoint that needs it.
watched_variables: set[tuple[str, str]] | None = None


def record_loaded_digests() -> None:
    global watched_variables
    keys, watched_variables = watched_variables, watched_variables or set()
    if keys is None:
        names = {description.partition(" ")[2] for description in loading.call_digests}
        keys = {
            (module_name, name)
            for module_name, variables in loading.call_variables.items()
            for name in variables
            if get_declared_name(module_name, name) in names
        }
    loaded_digests.clear()
    loaded_digests.update((key, compute_state_digest(get_namespace(key[0]).get(key[1]))) for key in keys)


def check_digests(digests: list[tuple[str, str, str | None]]) -> None:
    """The next attempt would not have a value that this one has set since load_checkpoint."""
    if watched_variables is not None:
        watched_variables.update((module_name, name) for module_name, name, _ in digests)
    if names := sorted(
        get_declared_name(module_name, name)
        for module_name, name, digest in digests
        if loaded_digests.setdefault((module_name, name), digest) != digest
    ):
        raise RefusedError(
            f"a function in the checkpoint reads {', '.join(names)}, which the unit has changed since "
            "load_checkpoint. Keep the value in the checkpoint, or set it before load_checkpoint; or add "
            f"per_process={json.dumps(names)} for a cache or flag of which each process needs its own"
        )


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
    check_digests(digests)
    return pickle.dumps(WorkerObject(unpickle_checkpoint, file.getvalue(), digests))


def unpickle_checkpoint(data: bytes, digests: list[tuple[str, str, str | None]]) -> Any:
    """Returns None if a variable differs: it may describe the earlier process, or an earlier unit of that."""
    values = [get_namespace(module_name).get(name) for module_name, name, _ in digests]
    for value, (_, name, digest) in zip(values, digests, strict=True):
        if digest is None or compute_state_digest(value) != digest:
            print(
                "metacomm: the unit starts again, because a function in its checkpoint uses the global "
                f"variable {name!r}, which had another value; keep that in the checkpoint instead",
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
    value = load_pickle(copies[0]) if copies else None
    if loading.worker_namespace is not None:
        record_loaded_digests()
    return value
