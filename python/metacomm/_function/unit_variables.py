"""The global variables of a lambda or local function that a unit puts into its result or checkpoint."""

import sys
import types
from collections.abc import Iterator
from typing import Any, NamedTuple

from . import loading
from .digests import DEFINITION_TYPES, DigestPickler, References
from .modules import source_finder


class UnitVariable(NamedTuple):
    module_name: str
    name: str
    value: Any
    digest: str | None  # None for a random generator, or a value that cannot be pickled.
    is_rebound: bool  # Whether it refers to another object than the one that came with the call.

    def get_call_digest(self) -> str:
        """It is empty if the call has not brought the variable, or cannot pickle it."""
        is_of_script = self.module_name == "__main__"
        description = f"global {self.name}" if is_of_script else f"variable {self.module_name}.{self.name}"
        return loading.call_digests.get(description, "")


def get_call_value(module_name: str, name: str) -> Any:
    """Returns a new object if the call has brought no such variable."""
    return loading.call_variables.get(module_name, {}).get(name, object())


def compute_value_digest(value: Any, references: References) -> str | None:
    try:
        return DigestPickler(references, allows_iterators=True).compute_digest(value)
    except Exception:
        return None


def list_unit_variables(functions: list[types.FunctionType]) -> Iterator[UnitVariable]:
    """Yields those that `functions` use, also through the script's other functions."""
    module_names = {
        id(loading.get_namespace(name)): name
        for name in ("__main__", *source_finder.sources)
        if name in sys.modules
    }
    references, visited_keys = References(), set[tuple[int, str]]()
    for function in functions:
        compute_value_digest(function, references)
    while keys := [key for key in references.variables if key not in visited_keys and key[0] in module_names]:
        visited_keys.update(keys)
        for key in keys:
            module_name, name, value = module_names[key[0]], key[1], references.variables[key]
            digest = compute_value_digest(value, references)
            is_rebound = value is not get_call_value(module_name, name)
            # The receiver has its own handles, modules and named definitions.
            is_code = isinstance(value, types.ModuleType) or (
                isinstance(value, DEFINITION_TYPES) and "<" not in value.__qualname__
            )
            variable = UnitVariable(module_name, name, value, digest, is_rebound)
            if is_rebound or ((digest or variable.get_call_digest()) and not is_code):
                yield variable
