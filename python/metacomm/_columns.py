"""The inputs of one call, as packed columns."""

import dataclasses
import functools
import json
import os
import sys
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from ._adapters import NUMBER_KINDS, get_type_name, is_plain_array
from ._labels import check_same_labels
from ._values import (
    BUILTIN_SCHEMAS,
    Schema,
    convert_to_array,
    describe_schema,
    get_scalar_schema,
    infer_schema,
    make_array_schema,
    make_decoder,
    make_encoder,
    mark_numpy_scalar,
    merge_schemas,
    parse_schema,
)

TABLE_INDEX_FILE = "table_index"


@dataclasses.dataclass
class Column:
    name: str
    schema: Schema
    row_count: int
    data: bytes


def remove_number_wrappers(schema: Schema) -> Schema:
    """Returns `schema` with built-in floats where it has NumPy's, or ints in a list of floats."""
    if schema[0] == "mixed" or (schema[0] == "numpy" and schema[1] != "_Bool"):
        return schema[1]
    if schema[0] == "record":
        return "record", tuple((name, remove_number_wrappers(field)) for name, field in schema[1])
    return ("vector", remove_number_wrappers(schema[1])) if schema[0] == "vector" else schema


def infer_column_schema(values: list[Any]) -> Schema:
    """A column has one type, so integers among floats become floats, as in a DataFrame."""
    value_types = set(map(type, values))
    schemas: set[Schema]
    if value_types <= BUILTIN_SCHEMAS.keys():
        schemas = {BUILTIN_SCHEMAS[value_type] for value_type in value_types}
    else:
        schemas = set(map(infer_schema, values))
    if merged := functools.reduce(lambda left, right: left and merge_schemas(left, right), schemas):
        return merged
    schemas = set(map(remove_number_wrappers, schemas))
    if schemas == {"double", "int64_t"}:
        return "double"
    merged = schemas.pop()
    for schema in schemas:
        previous, merged = merged, merge_schemas(merged, schema)
        if merged is None:
            first, second = sorted(map(describe_schema, (previous, schema)))
            raise TypeError(f"it has values of the types {first} and {second}; expected one type")
    return merged


def has_plain_rows(values: Any) -> bool:
    """Whether numpy.asarray keeps all of the rows of `values`: they have no labels, masks or units."""
    import numpy

    if get_type_name(values) in ("numpy.MaskedArray", "xarray.DataArray", "xarray.Variable"):
        return values.ndim <= 1 and not hasattr(values.data, "units")
    return is_plain_array(values) or not (
        isinstance(values, numpy.ndarray) or hasattr(type(values), "magnitude")
    )


def pack_column(name: str, values: Any) -> Column:
    """Raises TypeError unless `values` is a sequence of one supported type."""
    try:
        if isinstance(values, (str, bytes, Mapping, set, frozenset)):
            raise TypeError(
                f"it is a {type(values).__name__}; expected a sequence with one value for each row"
            )
        is_numeric = hasattr(values, "__array__") and getattr(values.dtype, "kind", "O") in NUMBER_KINDS
        if is_numeric and has_plain_rows(values):
            # A nullable pandas column would turn its missing values into NaN, and its integers into floats.
            array = convert_to_array(values)
            if array.dtype.kind != values.dtype.kind or not array.shape:
                raise TypeError("it has missing values, or is not a sequence")
            schema = make_array_schema(get_scalar_schema(array.dtype), array.shape[1:])
            # Iteration over a pandas column gives built-in numbers.
            if get_type_name(values).startswith("numpy."):
                schema = mark_numpy_scalar(schema)
            return Column(name, schema, len(array), array.astype(array.dtype.name, copy=False).tobytes())
        values = list(values)
        schema = infer_column_schema(values) if values else "double"
        return Column(name, schema, len(values), b"".join(map(make_encoder(schema), values)))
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


def store_table_index(output_directory: Path, table: Any) -> None:
    """Keeps the labels of a table's rows for Results.to_pandas, unless they are the unit ids."""
    path = output_directory / TABLE_INDEX_FILE
    parts = table.values() if isinstance(table, Mapping) else [table]
    index = next((part.index for part in parts if hasattr(part, "iloc")), None)
    if index is None or index.equals(sys.modules["pandas"].RangeIndex(len(index))):
        return path.unlink(missing_ok=True)
    try:
        schema = infer_schema(index)
    except TypeError as error:
        raise TypeError(f"the index of the table: {error}") from None
    with open(path.with_suffix(".new"), "wb") as file:
        file.write(json.dumps(schema).encode() + b"\n" + make_encoder(schema)(index))
        file.flush()
        os.fsync(file.fileno())
    os.replace(file.name, path)


def read_table_index(output_directory: Path) -> bytes:
    """Returns the argument of decode_table_index, which is empty if the rows have no labels."""
    path = output_directory / TABLE_INDEX_FILE
    return path.read_bytes() if path.exists() else b""


def decode_table_index(contents: bytes) -> Any:
    schema, _, data = contents.partition(b"\n")
    return make_decoder(parse_schema(json.loads(schema)))(data, 0)[0]


def pack_table(table: Any) -> list[Column]:
    columns: dict[str, Column] = {}
    items = split_table(table)
    check_same_labels({f"column {name!r}": values for name, values in items}, dimension_count=1)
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
