"""Loads the pickles of pickler.py. They never change a class or a global variable that this process has."""

import functools
import importlib
import io
import pickle
import sys
import types
from collections.abc import Callable
from typing import Any

from cloudpickle import cloudpickle as class_tracker

from .._upgrade import MOVED_DEFINITIONS
from .declarations import Declarations

# On a worker: the script's global variables, as the current call has brought them.
worker_namespace: dict[str, Any] | None = None
# On a worker: the digests of the current call, and the global variables before its first unit, by module.
call_digests: dict[str, str] = {}
call_variables: dict[str, dict[str, Any]] = {}
# On a worker: the ids of those that are or contain handles.
call_handle_ids: set[int] = set()
call_declarations = Declarations()
# On a worker: gives new copies of the variables that the call has brought, by module and name; their digests.
unpickle_call_variables: Callable[[], dict[tuple[str, str], Any]] = dict
original_digests: dict[tuple[str, str], str | None] = {}


def get_namespace(module_name: str = "__main__") -> dict[str, Any]:
    """Returns the global variables of a module, or of the script."""
    if module_name == "__main__" and worker_namespace is not None:
        return worker_namespace
    return vars(sys.modules.get(module_name) or importlib.import_module(module_name))


def forget_script() -> None:
    """On a worker: the next pickles make the script's classes and global variables anew."""
    global worker_namespace
    worker_namespace = {"__name__": "__main__"}
    class_tracker._DYNAMIC_CLASS_TRACKER_BY_ID.clear()
    class_tracker._DYNAMIC_CLASS_TRACKER_BY_CLASS.clear()


def set_function_state(function: types.FunctionType, state: tuple[Any, ...]) -> None:
    set_state, variables, other_state = state
    set_state(function, other_state)
    for name, value in variables.items():
        function.__globals__.setdefault(name, value)


class DefinitionUnpickler(pickle.Unpickler):
    """cloudpickle finds a class that this process has by its tracking id, and would overwrite its methods."""

    def __init__(self, data: bytes) -> None:
        super().__init__(io.BytesIO(data))
        self.existing_class_ids: set[int] = set()

    def find_class(self, module_name: str, name: str) -> Any:
        definition = super().find_class(*MOVED_DEFINITIONS.get((module_name, name), (module_name, name)))
        if module_name.partition(".")[0] == "cloudpickle":
            if name in ("_make_skeleton_class", "_make_skeleton_enum"):
                return functools.partial(self.make_class, definition)
            if name == "_class_setstate":
                return functools.partial(self.set_class_state, definition)
        return definition

    def persistent_load(self, reference: Any) -> Any:
        return reference

    def make_class(self, make_skeleton: Callable[..., type], *arguments: Any) -> type:
        if (definition := class_tracker._DYNAMIC_CLASS_TRACKER_BY_ID.get(arguments[-2])) is None:
            return make_skeleton(*arguments)
        self.existing_class_ids.add(id(definition))
        return definition

    def set_class_state(self, set_state: Callable[..., Any], definition: Any, state: tuple[Any, Any]) -> None:
        """DefinitionPickler uses the second part of `state`, which cloudpickle ignores."""
        if id(definition) not in self.existing_class_ids:
            set_state(definition, state)
            for name, attributes in state[1].items():
                vars(definition[name]).update(attributes)


def load_pickle(data: bytes) -> Any:
    return DefinitionUnpickler(data).load()
