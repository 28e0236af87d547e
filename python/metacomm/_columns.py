"""The inputs of one call, as packed columns."""

from __future__ import annotations

import dataclasses
from collections.abc import Mapping, Sequence
from typing import Any

from ._labels import check_same_labels
from ._values import (
    BUILTIN_SCHEMAS,
    TEXT,
    Schema,
    convert_to_array,
    describe_schema,
    get_scalar_schema,
    infer_schema,
    list_strings,
    make_encoder,
    merge_schemas,
)


@dataclasses.dataclass
class Column:
    name: str
    schema: Schema
    row_count: int
    data: bytes
    strings: Sequence[str] = ()  # Those among its values.


def infer_column_schema(values: list[Any]) -> Schema:
    value_types = set(map(type, values))
    if value_types <= BUILTIN_SCHEMAS.keys():
        schemas = {BUILTIN_SCHEMAS[value_type] for value_type in value_types}
    else:
        schemas = set(map(infer_schema, values))
    if schemas == {"double", "int64_t"}:
        if inexact := [value for value in values if value == value and float(value) != value]:
            raise TypeError(f"the integer {inexact[0]} is among floats, and has no exact float value")
        return "double"
    merged: Schema = schemas.pop()
    for schema in schemas:
        previous, merged = merged, merge_schemas(merged, schema)
        if merged is None:
            first, second = sorted(map(describe_schema, (previous, schema)))
            raise TypeError(f"it has values of the types {first} and {second}; expected one type")
    return merged


def pack_column(name: str, values: Any) -> Column:
    """Raises TypeError unless `values` is a sequence of one supported type."""
    try:
        if isinstance(values, (str, bytes, Mapping, set, frozenset)):
            raise TypeError(
                f"it is a {type(values).__name__}; expected a sequence with one value for each row"
            )
        if hasattr(values, "__array__") and getattr(values.dtype, "kind", "O") not in "OUST":
            # A nullable pandas column would turn its missing values into NaN, and its integers into floats.
            array = convert_to_array(values)
            if array.dtype.kind != values.dtype.kind or not array.shape:
                raise TypeError("it has missing values, or is not a sequence")
            element = get_scalar_schema(array.dtype)
            schema = ("array", element, array.shape[1:]) if array.ndim > 1 else element
            return Column(name, schema, len(array), array.astype(array.dtype.name, copy=False).tobytes())
        values = values.tolist() if hasattr(values, "tolist") else list(values)
        schema = infer_column_schema(values) if values else "double"
        strings = values if schema == TEXT else () if isinstance(schema, str) else list_strings(values)
        return Column(name, schema, len(values), b"".join(map(make_encoder(schema), values)), strings)
    except (TypeError, OverflowError) as error:
        raise TypeError(f"column {name!r}: {error}") from None


def split_table(table: Any) -> list[tuple[Any, Any]]:
    """Returns the names and values of the columns of a dict, DataFrame, structured array or list of dicts."""
    if hasattr(table, "items"):
        return list(table.items())
    if names := getattr(getattr(table, "dtype", None), "names", None):
        return [(name, table[name]) for name in names]
    rows = list(table)
    for index, row in enumerate(rows):
        if not isinstance(row, Mapping):
            raise TypeError(
                f"row {index} of the table has the type {type(row).__name__}; expected a dict of columns, a "
                "DataFrame or a list of dicts. metacomm.Pool.map takes any other iterable"
            )
        if row.keys() != rows[0].keys():
            raise ValueError(f"row {index} has the columns {list(row)}, and row 0 has {list(rows[0])}")
    return [(name, [row[name] for row in rows]) for name in (rows[0] if rows else ())]


def pack_table(table: Any) -> list[Column]:
    columns: dict[str, Column] = {}
    items = split_table(table)
    check_same_labels({f"column {name!r}": values for name, values in items})
    for name, values in items:
        if not isinstance(name, str) or not name or name in columns:
            raise ValueError(f"the column name {name!r} is repeated, empty or not a str")
        columns[name] = pack_column(name, values)
    row_counts = {name: column.row_count for name, column in columns.items()}
    if len(set(row_counts.values())) > 1:
        raise ValueError(f"the columns have different lengths: {row_counts}")
    if not any(row_counts.values()):
        raise ValueError("the table has no rows")
    return list(columns.values())
