"""Finds the variables that a function's source changes."""

import ast
import functools
from typing import Any

from .modules import FUNCTION_NODE_TYPES, list_nodes

MUTATING_METHOD_NAMES = frozenset(
    "add append appendleft clear discard extend fill insert move_to_end pop popitem popleft remove reverse "
    "setdefault sort update".split()
)


def find_changed_name(node: Any) -> str | None:
    """Returns the variable that `node` assigns, or whose item or attribute it changes."""
    if isinstance(node, ast.Call) and getattr(node.func, "attr", "") in MUTATING_METHOD_NAMES:
        node = node.func
    elif not isinstance(getattr(node, "ctx", None), (ast.Store, ast.Del)):
        return None
    while isinstance(node, (ast.Attribute, ast.Subscript)):
        node = node.value
    return node.id if isinstance(node, ast.Name) else None


@functools.cache
def is_changed_by(source: bytes, function_name: str, name: str) -> bool:
    """Whether that function of `source` changes the variable `name`."""
    return any(
        name in map(find_changed_name, ast.walk(node))
        for node in list_nodes(source)
        if isinstance(node, FUNCTION_NODE_TYPES) and getattr(node, "name", "<lambda>") == function_name
    )
