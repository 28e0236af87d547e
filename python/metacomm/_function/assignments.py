"""Finds what the statements of a source store, and in which variables, attributes and items."""

import ast
import enum
from collections.abc import Iterator, Mapping
from typing import Any, NamedTuple

from .mutations import MUTATING_METHOD_NAMES

# A variable, and the names of the attributes and the keys of the items that follow. None is a computed one.
AccessPath = tuple[Any, ...]
ADDING_METHOD_NAMES = ("add", "append", "appendleft", "extend", "fill", "insert")
MAX_ALIAS_DEPTH = 2


class Value(enum.Enum):
    """What an assignment stores, unless that is a literal."""

    COMPUTED = enum.auto()
    ACCUMULATED = enum.auto()  # As by += or append.
    REMOVED = enum.auto()  # Also by a method that only reorders items.


class Assignment(NamedTuple):
    path: AccessPath
    value: Any  # A literal, or a Value.

    def has_value(self, path: AccessPath, value: Any) -> bool:
        """Whether it may leave `value` at `path`, which begins as its own does."""
        if isinstance(self.value, Value) or len(self.path) > len(path):
            return True
        return len(self.path) == len(path) and repr(self.value) == repr(value)


class Argument(NamedTuple):
    function_name: str
    key: Any  # The index or keyword.
    path: AccessPath


def parse_key(node: Any) -> Any:
    return node.value if isinstance(node, ast.Constant) else None


def parse_path(node: Any) -> AccessPath:
    """The result is empty for another kind of expression."""
    match node:
        case ast.Name(name):
            return (name,)
        case ast.Call(ast.Name("vars"), [owner]) | ast.Attribute(owner, "__dict__"):
            return parse_path(owner)
        case ast.Attribute(owner, name):
            return (*path, name) if (path := parse_path(owner)) else ()
        case (
            ast.Subscript(owner, key)
            | ast.Call(ast.Attribute(owner, "get" | "setdefault"), [key, *_])
            | ast.Call(ast.Name("getattr"), [owner, key, *_])
        ):
            return (*path, parse_key(key)) if (path := parse_path(owner)) else ()
    return ()


def parse_value(path: AccessPath, node: Any) -> Iterator[Assignment]:
    """A dict counts as an assignment to each of its items."""
    if isinstance(node, ast.Dict):
        for key, item in zip(node.keys, node.values, strict=True):
            yield from parse_value((*path, parse_key(key)), item)
        return
    try:
        yield Assignment(path, ast.literal_eval(node))
    except (ValueError, TypeError):
        yield Assignment(path, Value.COMPUTED)


def parse_assignments(node: Any, parent: Any) -> Iterator[Assignment]:
    """Yields those of `node` itself. Their paths may lack a variable."""
    match node:
        case ast.Call(ast.Name("setattr"), [owner, key, value]) | ast.Call(
            ast.Attribute(owner, "setdefault"), [key, value]
        ):
            yield from parse_value((*parse_path(owner), parse_key(key)), value)
        case ast.Call(ast.Attribute(owner, "update"), arguments, keywords):
            path = parse_path(owner)
            for argument in arguments:
                yield from parse_value(path if isinstance(argument, ast.Dict) else (*path, None), argument)
            for keyword in keywords:
                yield from parse_value((*path, keyword.arg), keyword.value)
        case ast.Call(ast.Attribute(owner, name)) if name in MUTATING_METHOD_NAMES:
            kind = Value.ACCUMULATED if name in ADDING_METHOD_NAMES else Value.REMOVED
            yield Assignment((*parse_path(owner), None), kind)
        case ast.expr(ctx=ast.Del()):  # type: ignore[misc]
            yield Assignment(parse_path(node), Value.REMOVED)
        case ast.expr(ctx=ast.Store()) if isinstance(parent, ast.AugAssign):  # type: ignore[misc]
            path = parse_path(node)
            is_update = isinstance(parent.op, ast.BitOr) and isinstance(parent.value, ast.Dict)
            yield from parse_value(path, parent.value) if is_update else [Assignment(path, Value.ACCUMULATED)]
        case ast.expr(ctx=ast.Store()):  # type: ignore[misc]
            yield from parse_value(parse_path(node), getattr(parent, "value", None))


def list_aliases(node: Any) -> Iterator[tuple[str, AccessPath]]:
    """Yields each variable that `node` assigns, with the path of its value."""
    pairs = []
    match node:
        case ast.Assign(targets, value):
            pairs = [(target, value) for target in targets]
        case ast.For(target, ast.List(values) | ast.Tuple(values)):
            pairs = [(target, value) for value in values]
    return (
        (target.id, path)
        for target, value in pairs
        if isinstance(target, ast.Name) and (path := parse_path(value))
    )


def list_arguments(node: Any) -> Iterator[Argument]:
    if isinstance(node, ast.Call) and (function_path := parse_path(node.func)):
        for key, value in *enumerate(node.args), *((item.arg, item.value) for item in node.keywords):
            if path := parse_path(value):
                yield Argument(function_path[-1], key, path)


def replace_variable(assignments: list[Assignment], name: str, path: AccessPath) -> list[Assignment]:
    """Returns the assignments to parts of the variable `name`, as those to the parts of `path`."""
    return [
        Assignment((*path, *item.path[1:]), item.value)
        for item in assignments
        if len(item.path) > 1 and item.path[0] == name
    ]


class FunctionEffects:
    """`nodes` are those of one function, or of the top level of a source, with their parents."""

    def __init__(self, nodes: list[tuple[Any, Any]]) -> None:
        nonlocal_names = {name for node, _ in nodes if isinstance(node, ast.Nonlocal) for name in node.names}
        self.parameters = [node.arg for node, _ in nodes if isinstance(node, ast.arg) and node.arg != "self"]
        self.aliases = list(dict.fromkeys(alias for node, _ in nodes for alias in list_aliases(node)))
        self.arguments = [argument for node, _ in nodes for argument in list_arguments(node)]
        self.assignments = [
            assignment
            for node, parent in nodes
            if not isinstance(node, ast.Name) or node.id in nonlocal_names
            for assignment in parse_assignments(node, parent)
        ]

    def list_assignments(self, helpers: Mapping[str, "FunctionEffects"]) -> list[Assignment]:
        """Includes those through local aliases, and to the parameters of `helpers`, which are by name."""
        assignments = list(self.assignments)
        for function_name, key, path in self.arguments:
            if helper := helpers.get(function_name):
                name = dict(enumerate(helper.parameters)).get(key, key)
                assignments += replace_variable(helper.assignments, name, path)
        resolved = assignments
        for _ in range(MAX_ALIAS_DEPTH):
            resolved = [item for alias in self.aliases for item in replace_variable(resolved, *alias)]
            assignments = assignments + resolved
        return assignments
