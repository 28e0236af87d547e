"""The global variables of a lambda or local function that a unit puts into its result or checkpoint."""

import sys
import types
from typing import Any, NamedTuple

from . import loading
from .digests import DEFINITION_TYPES, DigestPickler, References, find_names
from .modules import source_finder
from .mutations import is_changed_by


class UnitVariable(NamedTuple):
    module_name: str
    name: str
    value: Any
    digest: str | None  # None for a random generator, or a value that cannot be pickled.

    def get_call_digest(self) -> str:
        """It is empty if the call has not brought the variable, or cannot pickle it."""
        is_of_script = self.module_name == "__main__"
        description = f"global {self.name}" if is_of_script else f"variable {self.module_name}.{self.name}"
        return loading.call_digests.get(description, "")


def get_call_value(module_name: str, name: str) -> Any:
    """Returns a new object if the call has brought no such variable."""
    return loading.call_variables.get(module_name, {}).get(name, object())


def compute_value_digest(
    value: Any, references: References, pickler_type: type[DigestPickler] = DigestPickler
) -> str | None:
    try:
        return pickler_type(references, allows_iterators=True).compute_digest(value)
    except Exception:
        return None


def is_module_function(value: Any) -> bool:
    """Whether one of the user's modules defines it."""
    return (
        isinstance(value, types.FunctionType) and value.__globals__.get("__name__") in source_finder.sources
    )


def add_helper_variables(helper: types.FunctionType, references: References) -> set[tuple[int, str]]:
    """Returns the keys of those that `helper` changes itself, such as a cache. Each process has its own."""
    namespace = helper.__globals__
    names = sorted(find_names(helper.__code__)[0] & namespace.keys())
    references.variables |= {(id(namespace), name): namespace[name] for name in names}
    source, function_name = source_finder.sources[namespace["__name__"]][1], helper.__code__.co_name
    return {(id(namespace), name) for name in names if is_changed_by(source, function_name, name)}


def list_unit_variables(functions: list[types.FunctionType]) -> list[UnitVariable]:
    """Returns those that `functions` use, also through the user's other functions."""
    module_names = {
        id(loading.get_namespace(name)): name
        for name in ("__main__", *source_finder.sources)
        if name in sys.modules
    }
    references, visited_keys = References(), set[tuple[int, str]]()
    for function in functions:
        compute_value_digest(function, references)
    variables, direct_keys, private_keys = {}, set(references.variables), set()
    while keys := [key for key in references.variables if key not in visited_keys and key[0] in module_names]:
        visited_keys.update(keys)
        for key in keys:
            module_name, name, value = module_names[key[0]], key[1], references.variables[key]
            if id(value) in loading.call_handle_ids:
                continue
            digest = compute_value_digest(value, references)
            if is_module_function(value):
                private_keys |= add_helper_variables(value, references) - direct_keys
            is_rebound = value is not get_call_value(module_name, name)
            # The receiver has its own handles, modules and named definitions.
            is_code = isinstance(value, types.ModuleType) or (
                isinstance(value, DEFINITION_TYPES) and "<" not in value.__qualname__
            )
            variable = UnitVariable(module_name, name, value, digest)
            # A module that a unit has imported has no variables of the call.
            if (is_rebound and module_name in loading.call_variables) or (
                (digest or variable.get_call_digest()) and not is_code
            ):
                variables[key] = variable
    return [variable for key, variable in variables.items() if key not in private_keys]
