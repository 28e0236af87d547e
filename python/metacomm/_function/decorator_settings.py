"""Finds the state of a module's decorator that comes from the script.

What a call has stored may be a cache, a counter or the record of a set-up, and so belongs to one process.
"""

import ast
import dataclasses
import functools
import linecache
import sys
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

from .assignments import AccessPath, Assignment, FunctionEffects, Value
from .decorator_state import is_immutable
from .modules import list_nodes
from .mutations import MUTATING_METHOD_NAMES

READING_METHOD_NAMES = ("copy", "get", "items", "keys", "values")
DATA_TYPE_NAMES = ("dict", "list", "ndarray", "set", "tuple")


class Access(NamedTuple):
    """A variable with all the attributes and subscripts that follow it."""

    names: tuple[str, ...]  # Of the variable and the attributes.
    is_change: bool
    escaping_name: str  # That of an object that other code gets, and so may change. It may be empty.


@dataclasses.dataclass(eq=False)
class Scope:
    """A function without those in it, or the top level of a source, whose names are empty."""

    name: str
    outermost_name: str  # Of the function or class at the top level.
    accesses: list[Access]
    nodes: list[tuple[Any, Any]]  # With their parents.

    @functools.cached_property
    def effects(self) -> FunctionEffects:
        return FunctionEffects(self.nodes)


def is_default_lookup(call: Any, parent: ast.AST) -> bool:
    """Whether `call` uses setdefault to read an item with a constant key and default."""
    is_constant = all(isinstance(argument, ast.Constant) for argument in call.args)
    return call.func.attr == "setdefault" and is_constant and not isinstance(parent, ast.Expr)


def parse_access(node: Any, parents: dict[ast.AST, Any]) -> Access:
    names = [node.id]
    while isinstance(parent := parents[node], (ast.Attribute, ast.Subscript)) and parent.value is node:
        names += [parent.attr] if isinstance(parent, ast.Attribute) else []
        node = parent
    if not isinstance(node.ctx, ast.Load):
        return Access(tuple(names), True, "")
    if isinstance(node, ast.Attribute) and getattr(parent, "func", None) is node:
        if node.attr in READING_METHOD_NAMES or is_default_lookup(parent, parents[parent]):
            return Access(tuple(names), False, "")
        return Access(tuple(names), node.attr in MUTATING_METHOD_NAMES, names[-2])
    is_read = (
        isinstance(node, ast.Subscript)
        or isinstance(parent, (ast.BinOp, ast.Compare, ast.For, ast.If, ast.Starred, ast.comprehension))
        or (isinstance(parent, ast.keyword) and parent.arg is None)
    )
    return Access(tuple(names), False, "" if is_read else names[-1])


@functools.cache
def list_scopes(source: bytes) -> list[Scope]:
    """A lambda that is assigned to a variable or an attribute has that name."""
    nodes: list[Any] = [node for node in list_nodes(source) if node._fields]  # The others are singletons.
    parents = {child: node for node in nodes for child in ast.iter_child_nodes(node)}
    scopes = [Scope("", "", [], [])]
    scopes_by_node: dict[Any, Scope] = {None: scopes[0]}
    for node in nodes:
        scope = scopes_by_node[parent := parents.get(node)]
        name = node.name if isinstance(node, (ast.FunctionDef, ast.AsyncFunctionDef, ast.ClassDef)) else ""
        if isinstance(node, ast.Lambda) and isinstance(parent, ast.Assign):
            name = getattr(parent.targets[0], "attr", getattr(parent.targets[0], "id", ""))
        if name:
            scopes.append(scope := Scope(name, scope.outermost_name or name, [], []))
        elif isinstance(node, ast.Name):
            scope.accesses.append(parse_access(node, parents))
        scopes_by_node[node] = scope
        scope.nodes.append((node, parent))
    return scopes


@functools.cache
def find_written_keys(source: bytes) -> frozenset[str]:
    """Returns the strings of `source`, and the names of its keyword arguments."""
    keys = [
        getattr(node, "arg" if isinstance(node, ast.keyword) else "value", 0) for node in list_nodes(source)
    ]
    return frozenset(key for key in keys if isinstance(key, str))


def get_entry_names(scope: Scope) -> tuple[str, ...]:
    """Code that uses a class calls the special methods of its instances without naming them."""
    is_special = scope.name.endswith("__") and scope.name not in ("__init__", "__post_init__")
    return (scope.name, scope.outermost_name) if is_special else (scope.name,)


def select_reachable_scopes(scopes: list[Scope], names: Iterable[str]) -> list[Scope]:
    reached_names, known_count = set(names), -1
    while known_count < len(reached_names):
        known_count = len(reached_names)
        selected = [scope for scope in scopes if not reached_names.isdisjoint(get_entry_names(scope))]
        reached_names.update(*(access.names for scope in selected for access in scope.accesses))
    return selected


def list_script_sources() -> tuple[bytes, ...]:
    """Returns the script, or the cells of an IPython session."""
    variables = vars(sys.modules["__main__"])
    texts = ["".join(linecache.getlines(variables.get("__file__") or "")), *variables.get("_ih", ())]
    return tuple(text.encode(errors="replace") for text in texts)


class DecoratorUse(NamedTuple):
    module_sources: tuple[bytes, ...]
    script_sources: tuple[bytes, ...]
    decorator_names: frozenset[str]  # Of the functions around the wrapper, or of its classes.
    wrapper_names: frozenset[str]  # Of the variables that refer to the wrapper.
    wrapper_code_name: str
    called_names: frozenset[str]  # The wrapper's own name, and those in the code that travels by value.
    used_names: frozenset[str]  # Those of References, which include every name in the decorator.


@functools.lru_cache(maxsize=256)
def select_scopes(use: DecoratorUse) -> tuple[list[Scope], list[Scope]]:
    """Returns those that the script may run, and those that a call may."""
    scopes = [scope for source in use.module_sources for scope in list_scopes(source) if scope.name]
    scopes += [scope for source in use.script_sources for scope in list_scopes(source)]
    # These have run at import.
    constructor_names = {"__init__", *use.decorator_names}
    scopes = [
        scope
        for scope in scopes
        if scope.outermost_name not in use.decorator_names or scope.name not in constructor_names
    ]
    internal_names = {scope.name for scope in scopes if scope.outermost_name in use.decorator_names}
    called_names = use.called_names | use.decorator_names | (use.used_names - internal_names - {""})
    return select_reachable_scopes(scopes, [""]), select_reachable_scopes(scopes, called_names - {""})


@functools.lru_cache(maxsize=1024)
def is_setting(
    use: DecoratorUse, names: frozenset[str], setter_names: frozenset[str], is_mutable: bool
) -> bool:
    """Whether the script changes the state, and a call only reads it.

    `names` refer to the state, and `setter_names` to its mutating methods.
    """
    script_scopes, call_scopes = select_scopes(use)

    def list_accesses(scopes: list[Scope]) -> Iterator[tuple[Access, tuple[str, ...], bool]]:
        """Also yields the names that may be the state's, and whether they belong to the wrapper."""
        for scope in scopes:
            is_internal = scope.outermost_name in use.decorator_names
            for access in scope.accesses:
                is_of_wrapper = is_internal or not use.wrapper_names.isdisjoint(access.names)
                yield access, access.names if is_internal else access.names[1:], is_of_wrapper

    def is_change(access: Access, path: tuple[str, ...]) -> bool:
        return (access.is_change and not names.isdisjoint(path)) or not setter_names.isdisjoint(path)

    return any(
        is_of_wrapper and is_change(access, path)
        for access, path, is_of_wrapper in list_accesses(script_scopes)
    ) and not any(
        is_change(access, path) or (is_mutable and access.escaping_name in names.intersection(path))
        for access, path, _ in list_accesses(call_scopes)
    )


class StateAssignments(NamedTuple):
    """Their paths begin with the name of an attribute of the wrapper, or of a variable of its closure."""

    of_script: list[Assignment]
    of_call: list[Assignment]
    written_keys: frozenset[str]  # Of the script's source.

    def is_from_script(self, path: AccessPath, value: Any) -> bool:
        """Whether the script has assigned `value`. `path` has the state, and may have the key of an item."""

        def select_assignments(assignments: list[Assignment]) -> list[Assignment]:
            return [
                item
                for item in assignments
                if all(key in (None, other) for key, other in zip(item.path, path, strict=False))
            ]

        of_script, of_call = select_assignments(self.of_script), select_assignments(self.of_call)
        may_be_of_call = any(item.has_value(path, value) for item in of_call)
        # A computed key, as in `options.update(keywords)`, may be one in the script, or that of data.
        matches_computed_key = (
            path[-1] in self.written_keys or is_immutable(value) or type(value).__name__ in DATA_TYPE_NAMES
        )

        def is_source(item: Assignment) -> bool:
            depth = min(len(item.path), len(path))
            if any(other.value is Value.ACCUMULATED or None in other.path[depth:] for other in of_call):
                return False  # It is a counter or a cache.
            # A later call may have stored the value, such as a flag or a time, unless it is a literal.
            is_certain = item.path == path and not isinstance(item.value, Value)
            return (
                item.has_value(path, value)
                and (is_certain or not may_be_of_call)
                and (matches_computed_key or None not in item.path[:depth])
            )

        return any(map(is_source, of_script))


@functools.lru_cache(maxsize=256)
def list_reachable_assignments(use: DecoratorUse) -> list[tuple[Scope, bool, list[Assignment]]]:
    """Returns each scope, whether a call may run it, and its assignments."""
    script_scopes, call_scopes = select_scopes(use)
    is_called = dict.fromkeys(script_scopes, False) | dict.fromkeys(call_scopes, True)
    helpers = {scope.name: scope.effects for scope in is_called}
    return [(scope, is_called[scope], scope.effects.list_assignments(helpers)) for scope in is_called]


@functools.lru_cache(maxsize=1024)
def find_state_assignments(use: DecoratorUse, names: frozenset[str], name: str) -> StateAssignments:
    """`names` refer to the state, and become `name` in the paths."""
    state = StateAssignments([], [], frozenset().union(*map(find_written_keys, use.script_sources)))
    for scope, is_called, assignments in list_reachable_assignments(use):
        is_internal = scope.outermost_name in use.decorator_names
        wrapper_names = {"self", use.wrapper_code_name} if is_internal else use.wrapper_names
        # Such a method of the decorator cannot compute a value from the script's.
        is_reset = is_internal and not scope.effects.parameters
        for path, value in assignments:
            if not is_called and (value is Value.REMOVED or (is_reset and isinstance(value, Value))):
                continue
            found = state.of_call if is_called else state.of_script
            for index, key in enumerate(path):
                follows_wrapper = index > 0 and path[index - 1] in wrapper_names
                # A call may have any name for the wrapper.
                if key in names and (follows_wrapper or (is_called if index > 0 else is_internal)):
                    found.append(Assignment((name, *path[index + 1 :]), value))
                elif key is None and follows_wrapper:
                    found.append(Assignment(path[index:], value))
    return state
