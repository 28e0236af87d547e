"""The base of every pickle that leaves a process. loading.py has the other end."""

import collections
import contextlib
import functools
import sys
import types
from collections.abc import Container
from typing import Any

import cloudpickle

from . import loading
from .definitions import WorkerObject
from .digests import (
    CACHED_FUNCTION_TYPE,
    PICKLE_PROTOCOL,
    DigestPickler,
    References,
    get_added_attributes,
    get_member_attributes,
    is_generic_function,
    is_importable,
    is_script_function,
    reduce_cached_property,
)
from .unpacking import make_cached_function, register_implementations

# Of the classes that have got a tracking id, by their name and digest.
class_counts: collections.Counter[str] = collections.Counter()


def assign_tracking_id(definition: type) -> None:
    """cloudpickle's is random, so a repeated script would not find its classes in saved calls and results."""
    tracker = loading.class_tracker
    if loading.worker_namespace is None and definition not in tracker._DYNAMIC_CLASS_TRACKER_BY_CLASS:
        with contextlib.suppress(Exception):
            key = definition.__qualname__ + DigestPickler(References()).compute_digest(definition)[:32]
            class_counts[key] += 1
            tracker._lookup_class_or_track(f"{key}.{class_counts[key]}", definition)


class DefinitionPickler(cloudpickle.CloudPickler):
    """A function that goes by value gets the receiver's global variables of the script or of its module.

    `module_names` are those of the user's modules that the receiver has.
    """

    sends_script_variables = True
    copies_variables = False  # Gives functions copies of their global variables in place of the receiver's.

    def __init__(self, file: Any, module_names: Container[str] = ()) -> None:
        super().__init__(file, PICKLE_PROTOCOL)
        self.module_names = module_names
        # By the id of each closure cell: that cell, which keeps its id in use, and its copy.
        self.cells: dict[int, tuple[Any, Any]] = {}
        self.functions: list[types.FunctionType] = []  # Those that have gone by value.

    def reducer_override(self, value: Any) -> Any:
        if isinstance(value, type):
            return self.reduce_class(value)
        if isinstance(value, types.FunctionType):
            return self.reduce_function(value)
        if type(value) is CACHED_FUNCTION_TYPE and not is_importable(value):
            return (
                make_cached_function,
                (value.__wrapped__, value.cache_parameters()),
                get_added_attributes(value) or None,
            )
        return reduce_cached_property(value)

    def reduce_class(self, definition: Any) -> Any:
        module_name = definition.__module__
        if module_name == "builtins" or is_importable(definition):
            return super().reducer_override(definition)
        module = sys.modules.get(module_name) if module_name in self.module_names else None
        if getattr(module, definition.__name__, None) is definition:  # A function of its module has made it.
            return getattr, (module, definition.__name__)
        assign_tracking_id(definition)
        reduction = super().reducer_override(definition)
        if reduction is NotImplemented or len(reduction) < 3:
            return reduction
        attributes, member_attributes = reduction[2]
        attributes.pop("__slotnames__", None)  # The first pickle of an instance adds it.
        attributes["__qualname__"] = definition.__qualname__
        # cloudpickle omits an attribute that equals a base class's, and those of an Enum's members.
        for name, value in vars(definition).items():
            if name[0] != "_" and any(vars(base).get(name, self) is value for base in definition.__bases__):
                attributes[name] = value
        member_attributes.update(get_member_attributes(definition))
        return reduction

    def reduce_function(self, function: Any, is_by_value: bool = False) -> Any:
        if is_generic_function(function) and not is_importable(function):
            return (
                functools.singledispatch,
                (function.__wrapped__,),
                dict(function.registry),
                None,
                None,
                register_implementations,
            )
        # A function that the script has put into a module is not in that module's source.
        is_of_script = is_script_function(function)
        reduce = self._dynamic_function_reduce if is_of_script or is_by_value else super().reducer_override
        if (reduction := reduce(function)) is NotImplemented:
            return reduction
        make_function, (code, namespace, *others, cells), state, _, _, set_state = reduction
        # cloudpickle would give two functions that share a variable of their closure a copy each.
        if cells:
            pairs = zip(function.__closure__ or (), cells, strict=True)
            cells = tuple(self.cells.setdefault(id(pair[0]), pair)[1] for pair in pairs)
        variables, state[1]["__globals__"] = state[1]["__globals__"], {}
        module_name = function.__globals__.get("__name__", "")
        module = sys.modules.get(module_name) if module_name in self.module_names else None
        self.functions.append(function)
        if is_of_script and not self.copies_variables:
            variables = namespace | variables if self.sends_script_variables else {}
            namespace = WorkerObject(loading.get_namespace)
        elif module and vars(module) is function.__globals__ and not self.copies_variables:
            variables, namespace = {}, WorkerObject(loading.get_namespace, module_name)
        arguments = code, namespace, *others, cells
        return make_function, arguments, (set_state, variables, state), None, None, loading.set_function_state
