"""Finds the state of a module's decorator that the script changes, and that a call can only read.

Any other state may be a cache, a counter or the record of a set-up, and so belongs to one process.
"""

import ast
import functools
import linecache
import sys
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

from .modules import list_nodes
from .mutations import MUTATING_METHOD_NAMES

READING_METHOD_NAMES = ("copy", "get", "items", "keys", "values")


class Access(NamedTuple):
    """A variable with all the attributes and subscripts that follow it."""

    names: tuple[str, ...]  # Of the variable and the attributes.
    is_change: bool
    escaping_name: str  # That of an object that other code gets, and so may change. It may be empty.


class Scope(NamedTuple):
    """A function without those in it, or the top level of a source, whose names are empty."""

    name: str
    outermost_name: str  # Of the function or class at the top level.
    accesses: list[Access]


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
    scopes = [Scope("", "", [])]
    scopes_by_node: dict[Any, Scope] = {None: scopes[0]}
    for node in nodes:
        scope = scopes_by_node[parent := parents.get(node)]
        name = node.name if isinstance(node, (ast.FunctionDef, ast.AsyncFunctionDef, ast.ClassDef)) else ""
        if isinstance(node, ast.Lambda) and isinstance(parent, ast.Assign):
            name = getattr(parent.targets[0], "attr", getattr(parent.targets[0], "id", ""))
        if name:
            scopes.append(scope := Scope(name, scope.outermost_name or name, []))
        elif isinstance(node, ast.Name):
            scope.accesses.append(parse_access(node, parents))
        scopes_by_node[node] = scope
    return scopes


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
    called_names: frozenset[str]  # The wrapper's own name, and those in the code that travels by value.
    used_names: frozenset[str]  # Those of References, which include every name in the decorator.


@functools.lru_cache(maxsize=1024)
def is_setting(
    use: DecoratorUse, names: frozenset[str], setter_names: frozenset[str], is_mutable: bool
) -> bool:
    """`names` refer to the state, and `setter_names` to its mutating methods."""
    scopes = [scope for source in use.module_sources for scope in list_scopes(source) if scope.name]
    scopes += [scope for source in use.script_sources for scope in list_scopes(source)]
    # These have run at import.
    constructor_names = {"__init__", *use.decorator_names}
    scopes = [
        scope
        for scope in scopes
        if scope.outermost_name not in use.decorator_names or scope.name not in constructor_names
    ]

    def list_accesses(root_names: Iterable[str]) -> Iterator[tuple[Access, tuple[str, ...], bool]]:
        """Also yields the names that may be the state's, and whether they belong to the wrapper."""
        for scope in select_reachable_scopes(scopes, root_names):
            is_internal = scope.outermost_name in use.decorator_names
            for access in scope.accesses:
                is_of_wrapper = is_internal or not use.wrapper_names.isdisjoint(access.names)
                yield access, access.names if is_internal else access.names[1:], is_of_wrapper

    def is_change(access: Access, path: tuple[str, ...]) -> bool:
        return (access.is_change and not names.isdisjoint(path)) or not setter_names.isdisjoint(path)

    internal_names = {scope.name for scope in scopes if scope.outermost_name in use.decorator_names}
    called_names = use.called_names | use.decorator_names | (use.used_names - internal_names - {""})
    return any(
        is_of_wrapper and is_change(access, path) for access, path, is_of_wrapper in list_accesses([""])
    ) and not any(
        is_change(access, path) or (is_mutable and access.escaping_name in names.intersection(path))
        for access, path, _ in list_accesses(called_names)
    )
