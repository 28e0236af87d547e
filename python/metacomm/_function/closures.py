"""Tells a decorator's settings, which travel, from its caches, flags and counters, which each process has.

What a call of the decorated function changes is of the second kind, unless a setter changes it too.
"""

import ast
import contextlib
import functools
import types
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

from .modules import FUNCTION_NODE_TYPES, ModuleSet, list_nodes

MUTATING_METHOD_NAMES = frozenset(
    "add append appendleft clear discard extend fill insert move_to_end pop popitem popleft remove reverse "
    "setdefault sort update".split()
)
IMPLICIT_METHOD_NAMES = "__call__", "__get__", "__enter__", "__exit__", "__getitem__", "__next__"
# Stands for the variable itself, or for a key that is no constant.
ANY_KEY = ""
FunctionNode = ast.FunctionDef | ast.AsyncFunctionDef | ast.Lambda


class Usage(NamedTuple):
    is_settable: bool  # Whether the script can change the variable.
    private_keys: frozenset[str]  # The items or attributes that belong to each process.


def list_cells(function: Any) -> Iterator[tuple[int, types.CellType, Any]]:
    """Yields the index, the cell and the value of each variable of a closure."""
    for index, cell in enumerate(getattr(function, "__closure__", None) or ()):
        with contextlib.suppress(ValueError):  # The cell is empty.
            yield index, cell, cell.cell_contents


def list_callee_names(wrappers: list[Any]) -> frozenset[str]:
    """Returns the names of `wrappers`, and of the functions that their closures reach."""
    callees = [function for function in wrappers if isinstance(function, types.FunctionType)]
    for function in callees:
        values = [value for _, _, value in list_cells(function) if isinstance(value, types.FunctionType)]
        callees += [value for value in values if value not in callees]
    return frozenset(function.__code__.co_name for function in callees)


def get_name(function: FunctionNode) -> str:
    return getattr(function, "name", "<lambda>")


def list_parameters(function: FunctionNode) -> list[str]:
    return [node.arg for node in ast.walk(function.args) if isinstance(node, ast.arg)]


def find_changed_keys(functions: Iterable[FunctionNode], name: str) -> frozenset[str]:
    """Returns the items or attributes of the variable `name` that `functions` change."""
    keys = set()
    node: Any
    for node in (node for function in functions for node in ast.walk(function)):
        if isinstance(node, ast.Call) and getattr(node.func, "attr", "") in MUTATING_METHOD_NAMES:
            node = node.func.value  # type: ignore[attr-defined]
        elif not isinstance(getattr(node, "ctx", None), (ast.Store, ast.Del)):
            continue
        key: Any = ANY_KEY
        while isinstance(node, (ast.Attribute, ast.Subscript)):
            key = node.attr if isinstance(node, ast.Attribute) else getattr(node.slice, "value", ANY_KEY)
            node = node.value
        if isinstance(node, ast.Name) and node.id == name:
            keys.add(key if isinstance(key, str) else ANY_KEY)
    return frozenset(keys)


@functools.cache
def find_cell_usage(source: bytes, code: types.CodeType, name: str, callee_names: frozenset[str]) -> Usage:
    """Of the variable `name` in the closure of `code`, which `source` defines."""
    definitions = [
        (abs(node.lineno - code.co_firstlineno), scope)
        for scope in list_nodes(source)
        if isinstance(scope, FUNCTION_NODE_TYPES)
        for node in ast.walk(scope)
        if node is not scope and isinstance(node, FUNCTION_NODE_TYPES) and get_name(node) == code.co_name
    ]
    if not definitions:
        return Usage(False, frozenset())
    # The outermost function around it.
    nodes = list(ast.walk(min(definitions, key=lambda definition: definition[0])[1]))
    functions = [node for node in nodes if isinstance(node, FUNCTION_NODE_TYPES)]
    callees = [function for function in functions[1:] if get_name(function) in callee_names]
    callee_nodes = {node for callee in callees for node in ast.walk(callee) if node._fields}
    setters = [
        function
        for function in functions
        if list_parameters(function) and callee_nodes.isdisjoint(ast.walk(function))
    ]
    outer_nodes = [node for node in nodes if node not in callee_nodes]
    is_parameter = any(isinstance(node, ast.arg) and node.arg == name for node in outer_nodes)
    is_exposed = any(
        name in node.names
        if isinstance(node, ast.Nonlocal)
        else isinstance(node, ast.Name) and node.id == name and isinstance(node.ctx, ast.Load)
        for node in outer_nodes
    )
    private_keys = find_changed_keys(callees, name) - find_changed_keys(setters, name)
    return Usage(is_parameter or is_exposed, private_keys)


@functools.cache
def is_changed_by(source: bytes, function_name: str, name: str) -> bool:
    """Whether that function of `source` changes the variable `name`."""
    functions = [node for node in list_nodes(source) if isinstance(node, FUNCTION_NODE_TYPES)]
    return bool(find_changed_keys((node for node in functions if get_name(node) == function_name), name))


def find_private_attributes(modules: ModuleSet, instance: Any, method_names: Iterable[str]) -> frozenset[str]:
    """Returns the attributes of `instance` that its methods `method_names` change, and no setter does."""
    classes = tuple(
        (modules.sources[kind.__module__][1], kind.__name__)
        for kind in type(instance).__mro__
        if kind.__module__ in modules.sources
    )
    return find_private_class_keys(classes, (*method_names, *IMPLICIT_METHOD_NAMES))


@functools.cache
def find_private_class_keys(classes: tuple[tuple[bytes, str], ...], names: tuple[str, ...]) -> frozenset[str]:
    """`classes` has the source and name of each, and `names` the methods that a call enters."""
    methods = [
        method
        for source, class_name in classes
        for node in list_nodes(source)
        if isinstance(node, ast.ClassDef) and node.name == class_name
        for method in node.body
        if isinstance(method, ast.FunctionDef) and method.name != "__init__"
    ]
    callees = [method for method in methods if method.name in names]
    for callee in callees:
        attributes = {getattr(node, "attr", "") for node in ast.walk(callee)}
        callees += [method for method in methods if method.name in attributes and method not in callees]
    setters = [method for method in methods if method not in callees and len(list_parameters(method)) > 1]
    return find_changed_keys(callees, "self") - find_changed_keys(setters, "self")
