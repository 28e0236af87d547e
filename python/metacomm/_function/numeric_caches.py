"""The global dicts that a checkpoint restores: those that cannot be the record of a process's set-up."""

import gc
import numbers
import types
from typing import Any

from .digests import DigestPickler, References, find_names, get_package_name, is_random_generator
from .modules import ARRAY_PACKAGE_NAMES
from .unit_variables import UnitVariable, is_module_function

# Code that reaches another module may configure it, and note that in a variable.
COMPUTATIONAL_MODULE_NAMES = frozenset(
    ["", "__main__", "_thread", "cloudpickle", "copyreg", *ARRAY_PACKAGE_NAMES]
    + "bisect builtins collections dataclasses datetime functools math statistics types typing".split()
)


def is_numeric(value: Any) -> bool:
    if type(value) in (dict, list, tuple):
        return all(map(is_numeric, value.values() if type(value) is dict else value))
    is_array = get_package_name(value) in ARRAY_PACKAGE_NAMES and hasattr(value, "shape")
    return is_array or (isinstance(value, numbers.Number) and not isinstance(value, bool))


class DependencyPickler(DigestPickler):
    """Follows the named functions of the user's modules too."""

    def persistent_id(self, value: Any) -> Any:
        if is_random_generator(value):
            return "generator"
        if is_module_function(value) and value.__code__ not in self.references.code_objects:
            return self.describe_function(value)
        return "function" if is_module_function(value) else super().persistent_id(value)


def find_computational_code(value: Any) -> set[types.CodeType]:
    """Returns the code that `value` reaches, unless it reaches a handle or a module that it may configure."""
    references, visited_keys = References(), set[tuple[int, str]]()
    pickler = DependencyPickler(references, allows_iterators=True)
    try:
        pickler.dump(value)
        while keys := references.variables.keys() - visited_keys:
            visited_keys |= keys
            pickler.dump([references.variables[key] for key in keys])
    except Exception:
        return set()
    module_names = {name.partition(".")[0] for name in references.module_names}
    is_computational = module_names <= COMPUTATIONAL_MODULE_NAMES and "open" not in references.used_names
    return references.code_objects if is_computational else set()


def is_numeric_cache(variable: UnitVariable) -> bool:
    is_changed = variable.digest is not None and variable.digest != variable.get_call_digest()
    return is_changed and type(variable.value) is dict and is_numeric(variable.value)


def is_used_only_by(code_objects: set[types.CodeType], namespace: dict[str, Any], name: str) -> bool:
    functions = [item for item in gc.get_referrers(namespace) if isinstance(item, types.FunctionType)]
    return all(item.__code__ in code_objects for item in functions if name in find_names(item.__code__)[0])
