"""The global variables of the code that leaves a unit, in its result or its checkpoint."""

import sys
import types
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

from . import loading
from .class_attributes import is_own_class
from .digests import DEFINITION_TYPES, References, compute_value_digest, find_names
from .lazy_attributes import compute_state_digest
from .modules import source_finder
from .slots import list_wrappers

# They run before the object leaves.
CONSTRUCTOR_NAMES = "__new__", "__init__", "__post_init__"


class UnitVariable(NamedTuple):
    module_name: str
    name: str
    value: Any
    digest: str | None  # None for a random generator, or a value that cannot be pickled.
    is_direct: bool  # Only functions that go by value lead to it.
    is_attribute: bool  # The code reads it as an attribute of its module.

    @property
    def declared_name(self) -> str:
        return get_declared_name(self.module_name, self.name)

    def get_call_digest(self) -> str:
        """It is empty if the call has not brought the variable, or cannot pickle it."""
        kind = "global" if self.module_name == "__main__" else "variable"
        return loading.call_digests.get(f"{kind} {self.declared_name}", "")

    def has_changed(self) -> bool:
        """Since the call has arrived. Filling the lazy attributes of a value is no change."""
        if not (call_digest := self.get_call_digest()):
            return is_rebound(self.module_name, self.name, self.value)
        if self.digest == call_digest:
            return False
        return compute_state_digest(self.value) != compute_original_digests().get(
            (self.module_name, self.name)
        )


def get_declared_name(module_name: str, name: str) -> str:
    return name if module_name == "__main__" else f"{module_name}.{name}"


def is_rebound(module_name: str, name: str, value: Any) -> bool:
    """A module that a unit has imported has no variables of the call."""
    variables = loading.call_variables.get(module_name)
    return variables is not None and (name not in variables or variables[name] is not value)


def compute_original_digests() -> dict[tuple[str, str], str | None]:
    """Of the variables that the call has brought, by module and name."""
    if not loading.original_digests:
        variables = loading.unpickle_call_variables()
        loading.original_digests = {key: compute_state_digest(value) for key, value in variables.items()}
    return loading.original_digests


def is_module_function(value: Any) -> bool:
    """Whether one of the user's modules defines it."""
    return (
        isinstance(value, types.FunctionType) and value.__globals__.get("__name__") in source_finder.sources
    )


def list_methods(classes: Iterable[type]) -> Iterator[Any]:
    """Those that the user has defined, without the constructors."""
    for base in {base for kind in classes for base in kind.__mro__}:
        if is_own_class(base):
            yield from (
                getattr(value, "func", value)  # That of a cached_property.
                for name, value in vars(base).items()
                if name not in CONSTRUCTOR_NAMES and hasattr(type(value), "__get__")
            )


def add_function_variables(definition: Any, references: References) -> None:
    """For a function that the receiver has itself."""
    for function in list_wrappers(definition).values():
        if is_module_function(function) or getattr(function, "__globals__", None) is loading.get_namespace():
            namespace, code_objects = function.__globals__, [function.__code__]
            for code in code_objects:
                references.used_names.update(code.co_names)
                code_objects += [item for item in code.co_consts if isinstance(item, types.CodeType)]
            names = sorted(find_names(function.__code__)[0] & namespace.keys())
            references.variables |= {(id(namespace), name): namespace[name] for name in names}


def list_unit_variables(
    functions: Iterable[types.FunctionType], methods: Iterable[Any] = (), used_names: set[str] | None = None
) -> list[UnitVariable]:
    """Returns those that they use, also through the user's other functions, except those in per_process.

    `functions` go by value, and `methods` by reference. `used_names` gets the names that they use.
    """
    module_names = {
        id(loading.get_namespace(name)): name
        for name in ("__main__", *source_finder.sources)
        if name in sys.modules
    }
    references, visited_keys = (
        References(used_names=set() if used_names is None else used_names),
        set[tuple[int, str]](),
    )
    variables, attribute_keys = list[UnitVariable](), set[tuple[int, str]]()
    helpers = list(methods)

    def visit_variables(is_direct: bool) -> None:
        while keys := [
            key for key in references.variables if key not in visited_keys and key[0] in module_names
        ]:
            visited_keys.update(keys)
            for key in keys:
                module_name, name, value = module_names[key[0]], key[1], references.variables[key]
                is_declared = get_declared_name(module_name, name) in loading.call_declarations.per_process
                if is_declared or id(value) in loading.call_handle_ids:
                    continue
                digest = compute_value_digest(value, references)
                variable = UnitVariable(module_name, name, value, digest, is_direct, key in attribute_keys)
                if callable(value) and not isinstance(value, type):
                    helpers.append(value)
                # The receiver has its own handles, modules and named definitions.
                is_code = isinstance(value, types.ModuleType) or (
                    isinstance(value, DEFINITION_TYPES) and "<" not in value.__qualname__
                )
                if is_rebound(module_name, name, value) or (
                    (digest or variable.get_call_digest()) and not is_code
                ):
                    variables.append(variable)

    for function in functions:
        compute_value_digest(function, references)
    visit_variables(is_direct=True)
    known_count = -1
    while known_count < len(visited_keys):
        known_count = len(visited_keys)
        while helpers:
            add_function_variables(helpers.pop(), references)
        for module in [
            value for value in references.variables.values() if isinstance(value, types.ModuleType)
        ]:
            for name in (
                sorted(references.used_names & vars(module).keys())
                if id(vars(module)) in module_names
                else ()
            ):
                if (key := (id(vars(module)), name)) not in references.variables:
                    references.variables[key] = vars(module)[name]
                    attribute_keys.add(key)
        visit_variables(is_direct=False)
    return variables
