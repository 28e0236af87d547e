"""The options cores, memory, gpus, nodes and priority."""

import hashlib
import json
import numbers
import os
import re
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any, TypedDict

from ._library import Client
from .errors import Error

# The master reads it (bindings/python/call_resources.h).
RESOURCE_FILE = "calls/resources.json"
PLACEHOLDER = re.compile(r"\{([^{}]+)\}")

# By option name, as `metacomm run` would get them.
ResourceTexts = dict[str, str]


class ResourceOptions(TypedDict, total=False):
    """The docstring of Pool describes them."""

    cores: Any
    memory: Any
    gpus: Any
    nodes: Any
    priority: Any


def format_value(name: str, value: Any) -> str:
    return f"{value:.0f}B" if name == "memory" and isinstance(value, numbers.Real) else str(value)


def check_texts(client: Client, texts: ResourceTexts, location: str = "") -> None:
    try:
        client.send_request("check_resources", resources=texts)
    except Error as error:
        raise ValueError(f"{location}{error}") from None


def parse_constants(client: Client, options: Mapping[str, Any]) -> ResourceTexts:
    """Raises ValueError for an invalid value. None stands for an option that is not given."""
    texts = {
        name: format_value(name, options[name])
        for name in ResourceOptions.__annotations__
        if options.get(name) is not None
    }
    if texts:
        check_texts(client, texts)
    return texts


def has_row_values(value: Any) -> bool:
    return not isinstance(value, str) and hasattr(value, "__len__") and getattr(value, "ndim", 1) > 0


def list_row_texts(
    name: str, value: Any, table: Any, column_names: list[str]
) -> tuple[str, list[str]] | None:
    """Returns the source of the values and each row's, or None for a constant."""

    def list_cells(column_name: str) -> list[Any]:
        if column_name not in column_names:
            raise ValueError(f"{name}={value!r}: the table has no column {column_name!r}")
        return (
            [row[column_name] for row in table]
            if isinstance(table, (list, tuple))
            else list(table[column_name])
        )

    if not isinstance(value, str):
        return ("", [format_value(name, cell) for cell in value]) if has_row_values(value) else None
    parts = ["", value, ""] if value in column_names else PLACEHOLDER.split(value)
    if len(parts) == 1:
        return None
    if len(parts) != 3:
        raise ValueError(f"{name}={value!r} has more than one placeholder")
    prefix, column_name, suffix = parts
    cells = list_cells(column_name)
    texts = [f"{prefix}{cell}{suffix}" if prefix or suffix else format_value(name, cell) for cell in cells]
    return f", column {column_name!r}", texts


def classify_rows(
    client: Client, options: Mapping[str, Any], table: Any, column_names: list[str], row_count: int
) -> list[tuple[ResourceTexts, list[list[int]]]]:
    """Returns the texts of each class with its ranges of rows. Raises ValueError with the row and column."""
    columns: dict[str, list[str]] = {}
    for name in ResourceOptions.__annotations__:
        if (column := list_row_texts(name, options.get(name), table, column_names)) is None:
            continue
        source, texts = column
        if len(texts) != row_count:
            raise ValueError(f"{name} has {len(texts)} values, but the table has {row_count} rows")
        first_rows = {text: row for row, text in reversed(list(enumerate(texts)))}
        for text, row in sorted(first_rows.items(), key=lambda item: item[1]):
            check_texts(client, {name: text}, f"row {row}{source}: ")
        columns[name] = texts
    constants = parse_constants(
        client, {name: value for name, value in options.items() if name not in columns}
    )
    if not columns:
        return [(constants, [[0, row_count]])] if constants else []
    ranges_by_texts: dict[tuple[str, ...], list[list[int]]] = {}
    for row, row_texts in enumerate(zip(*columns.values(), strict=True)):
        ranges = ranges_by_texts.setdefault(row_texts, [])
        if ranges and ranges[-1][1] == row:
            ranges[-1][1] += 1
        else:
            ranges.append([row, row + 1])
    return [
        (constants | dict(zip(columns, key, strict=True)), ranges) for key, ranges in ranges_by_texts.items()
    ]


def describe_thread_setting(classes: Iterable[ResourceTexts]) -> str:
    """Returns a digest of the values of cores and nodes, or an empty string if there are none."""
    values = {(texts.get("cores", ""), texts.get("nodes", "")) for texts in classes} - {("", "")}
    return hashlib.sha256(repr(sorted(values)).encode()).hexdigest()[:16] if values else ""


def describe_thread_options(options: Mapping[str, Any]) -> str:
    """Like describe_thread_setting, for a worker that has only the script's own values."""

    def format_values(value: Any) -> str:
        return ",".join(sorted(set(map(str, value)))) if has_row_values(value) else str(value)

    names = [name for name in ("cores", "nodes") if options.get(name) is not None]
    return describe_thread_setting([{name: format_values(options[name]) for name in names}])


def store_row_classes(output_directory: Path, classes: list[tuple[ResourceTexts, list[list[int]]]]) -> None:
    """They are no part of the call's identity, so a resume may change them."""
    path, contents = output_directory / RESOURCE_FILE, json.dumps(classes)
    # A script that only reads saved results may be unable to write.
    if contents == (path.read_text() if path.exists() else "[]"):
        return
    path.parent.mkdir(exist_ok=True)
    with path.with_suffix(".new").open("w") as file:
        file.write(contents)
        file.flush()
        os.fsync(file.fileno())
    path.with_suffix(".new").replace(path)
