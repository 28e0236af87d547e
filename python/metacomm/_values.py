"""Python values as packed values of this host's byte order. Conversion between ABIs is left to the library.

A schema is the hashable form of a type, and its JSON form is what the library reads and writes:

    "double"                            a scalar, by its C name
    ("array", "float", (2, 3))          an array of fixed shape
    ("vector", "float")                 one dimension of variable length; "char" is a str, and "byte" a bytes
    ("vector", ("vector", "char"))      a list of items of one type, other than numbers
    ("list", ("vector", "double"))      the same array or tuple, which an input's decoder turns into a list
    ("fortran", ("array", ...))         the same array, which an input's decoder puts in Fortran order
    ("record", (("peak", "double"),))   a dict, or a tuple if the names are empty

NumPy is imported only for values that need it.
"""

from __future__ import annotations

import enum
import functools
import math
import numbers
import struct
import sys
from collections.abc import Callable
from typing import Any

from ._labels import check_same_labels

Schema = Any
Encoder = Callable[[Any], bytes]
# Takes a buffer and an offset. Returns the value and the offset that follows it.
Decoder = Callable[[Any, int], "tuple[Any, int]"]

TEXT = ("vector", "char")
BYTES = ("vector", "byte")
DTYPE_NAMES = {
    "_Bool": "bool",
    "float": "float32",
    "double": "float64",
    "float _Complex": "complex64",
    "double _Complex": "complex128",
} | {f"{sign}int{bits}_t": f"{sign}int{bits}" for sign in ("", "u") for bits in (8, 16, 32, 64)}
C_NAMES = {dtype_name: c_name for c_name, dtype_name in DTYPE_NAMES.items()}
BUILTIN_SCHEMAS = {
    float: "double",
    int: "int64_t",
    bool: "_Bool",
    complex: "double _Complex",
    str: TEXT,
    bytes: BYTES,
}
# The scalars that are decoded as built-in numbers. The others keep their NumPy type.
SCALAR_FORMATS = {"double": struct.Struct("=d"), "int64_t": struct.Struct("=q"), "_Bool": struct.Struct("=?")}
VECTOR_LENGTH = struct.Struct(">I")


def list_array_parts(value: Any) -> list[Any]:
    """Returns `value` or, of nested lists, the items other than built-in numbers."""
    if not isinstance(value, (list, tuple)):
        return [value]
    return [part for item in value if type(item) not in BUILTIN_SCHEMAS for part in list_array_parts(item)]


def convert_to_array(value: Any) -> Any:
    """Returns `value` as a NumPy array. Raises TypeError if that would change or drop anything."""
    import numpy

    parts = list_array_parts(value)
    if "numpy.ma" in sys.modules and any(map(numpy.ma.is_masked, parts)):
        raise TypeError("a masked array would lose its mask; use its method filled(numpy.nan)")
    check_same_labels({f"item {index}": part for index, part in enumerate(parts)})
    array = numpy.asarray(value)
    if isinstance(value, (list, tuple)) and array.dtype.kind in "fc":
        for item in numpy.asarray(value, dtype=object).flat:
            if isinstance(item, (int, numpy.integer)) and int(float(item)) != int(item):
                raise TypeError(f"the integer {item} is among floats, and has no exact float value")
    return array


@functools.cache
def get_scalar_schema(dtype: Any) -> str:
    if dtype.name not in C_NAMES:
        raise TypeError(f"the dtype {dtype} is not supported; expected one of {', '.join(C_NAMES)}")
    return C_NAMES[dtype.name]


def has_only_numbers(items: list[Any]) -> bool:
    """Also for nested lists of one shape."""
    item_types = set(map(type, items))
    if item_types == {list}:
        return len(set(map(len, items))) == 1 and has_only_numbers([part for item in items for part in item])
    return all(issubclass(item_type, numbers.Number) for item_type in item_types)


def infer_list_schema(items: list[Any]) -> Schema:
    """Each item keeps its type: as nested lists, arrays would be concatenated by +, and equal no tuple."""
    schemas = [infer_schema(item) for item in items]
    merged = functools.reduce(lambda left, right: left and merge_schemas(left, right), set(schemas))
    if isinstance(merged, tuple):
        return "vector", merged
    return "list", ("record", tuple(("", schema) for schema in schemas))


def infer_schema(value: Any, is_field: bool = False) -> Schema:
    """Returns the schema of `value`, or raises TypeError.

    Python code gets the value back, so a dict keeps its order, a list stays a list, and an array with labels
    is refused. With `is_field`, it is only stored: fields are sorted by name, and any array-like is an array.
    """
    if schema := BUILTIN_SCHEMAS.get(type(value)):
        return schema
    if isinstance(value, dict) and value:
        if invalid_keys := [key for key in value if not isinstance(key, str) or not key]:
            raise TypeError(f"the key {invalid_keys[0]!r} is not a field name; expected a non-empty str")
        names = sorted(value) if is_field else value
        return "record", tuple([(name, infer_schema(value[name], is_field)) for name in names])
    if type(value) is tuple and value:
        return "record", tuple([("", infer_schema(item, is_field)) for item in value])
    # On a worker, a member of an enumeration would no longer be itself.
    if isinstance(value, str) and (is_field or not isinstance(value, enum.Enum)):
        return TEXT
    if type(value) is list and not is_field and not has_only_numbers(value):
        return infer_list_schema(value)
    is_array = hasattr(value, "__array__") and (
        is_field or type(value).__module__.partition(".")[0] == "numpy"
    )
    if not is_array and type(value) is not list:
        raise TypeError(
            f"a value of the type {type(value).__name__} is not supported; expected a number, str, bytes, "
            "list or NumPy array, or a non-empty dict or plain tuple of them"
        )
    array = convert_to_array(value)
    element = get_scalar_schema(array.dtype)
    schema = ("array", element, array.shape) if array.shape else element
    if not is_field and array.ndim > 1 and array.flags.f_contiguous and not array.flags.c_contiguous:
        return "fortran", schema
    return schema if is_array or is_field else ("list", schema)


def list_strings(value: Any) -> list[str]:
    """Returns the strings in a value that has a schema."""
    if isinstance(value, (dict, tuple, list)):
        items = value.values() if isinstance(value, dict) else value
        return [text for item in items if not isinstance(item, (float, int)) for text in list_strings(item)]
    return [value] if isinstance(value, str) else []


def parse_declaration(declaration: Any) -> Schema:
    """Parses a `result_type`: a dtype, str, bytes, a pair (dtype, shape), or a dict of them."""
    if isinstance(declaration, dict):
        return "record", tuple((name, parse_declaration(declaration[name])) for name in sorted(declaration))
    if isinstance(declaration, type) and declaration in BUILTIN_SCHEMAS:
        return BUILTIN_SCHEMAS[declaration]
    import numpy

    if isinstance(declaration, tuple) and declaration[1] in (None, (None,)):
        return "vector", get_scalar_schema(numpy.dtype(declaration[0]))
    dtype = numpy.dtype(declaration)
    element = get_scalar_schema(dtype.base)
    return ("array", element, dtype.shape) if dtype.shape else element


def parse_schema(json_value: Any) -> Schema:
    return tuple(map(parse_schema, json_value)) if isinstance(json_value, list) else json_value


def describe_schema(schema: Schema) -> str:
    """For example, "{depth: float32[2, 3], peak: float64}"."""
    if isinstance(schema, str):
        return DTYPE_NAMES[schema]
    if schema in (TEXT, BYTES):
        return "str" if schema == TEXT else "bytes"
    if schema[0] == "fortran":
        return describe_schema(schema[1])
    if schema[0] == "list":
        return "list of " + describe_schema(schema[1])
    if schema[0] == "record":
        fields = [f"{name}: " * bool(name) + describe_schema(field) for name, field in schema[1]]
        return "{" + ", ".join(fields) + "}"
    return describe_schema(schema[1]) + (str(list(schema[2])) if schema[0] == "array" else "[]")


def is_item_list(schema: Schema) -> bool:
    return schema[0] == "vector" and not isinstance(schema[1], str)


def merge_schemas(left: Schema, right: Schema) -> Schema | None:
    """Returns the schema that holds both kinds of value without a cast, if there is one."""
    if left == right:
        return left
    if isinstance(left, str) or isinstance(right, str):
        return None
    if "fortran" in (left[0], right[0]):
        return merge_schemas(*(side[1] if side[0] == "fortran" else side for side in (left, right)))
    if "list" in (left[0], right[0]):
        merged = merge_schemas(left[1], right[1]) if left[0] == right[0] else None
        return merged and ("list", merged)
    if is_item_list(left) and is_item_list(right):
        merged = merge_schemas(left[1], right[1])
        return merged and ("vector", merged)
    if "record" not in (left[0], right[0]):
        are_one_dimensional = all(side[0] == "vector" or len(side[2]) == 1 for side in (left, right))
        return ("vector", left[1]) if are_one_dimensional and left[1] == right[1] else None
    if left[0] != right[0] or [name for name, _ in left[1]] != [name for name, _ in right[1]]:
        return None
    fields = tuple(
        (name, merge_schemas(field, right[1][index][1])) for index, (name, field) in enumerate(left[1])
    )
    return ("record", fields) if all(field for _, field in fields) else None


def encode_integer(value: int) -> bytes:
    if not -(2**63) <= value < 2**63:
        raise OverflowError(f"the integer {value} is outside the range of int64")
    return SCALAR_FORMATS["int64_t"].pack(value)


def add_length(data: bytes, length: int) -> bytes:
    return VECTOR_LENGTH.pack(length) + data


@functools.cache
def make_encoder(schema: Schema) -> Encoder:
    """The encoder does not check its value against `schema`."""
    if schema == "int64_t":
        return encode_integer
    if schema in SCALAR_FORMATS:
        return SCALAR_FORMATS[schema].pack
    if schema[0] in ("list", "fortran"):
        return make_encoder(schema[1])
    if schema == BYTES:
        return lambda value: add_length(value, len(value))
    if schema == TEXT:
        encode_bytes = make_encoder(BYTES)
        return lambda value: encode_bytes(value.encode())
    if is_item_list(schema):
        encode_item = make_encoder(schema[1])
        return lambda value: add_length(b"".join(map(encode_item, value)), len(value))
    if schema[0] == "record":
        fields = [(name or index, make_encoder(field)) for index, (name, field) in enumerate(schema[1])]
        return lambda value: b"".join([encode(value[key]) for key, encode in fields])
    import numpy

    dtype = numpy.dtype(DTYPE_NAMES[schema if isinstance(schema, str) else schema[1]])
    if schema[0] == "vector":
        return lambda value: add_length(numpy.asarray(value, dtype).tobytes(), len(value))
    return lambda value: numpy.asarray(value, dtype).tobytes()


def make_record_decoder(schema: Schema, copies_arrays: bool) -> Decoder:
    names = [name for name, _ in schema[1]]
    decoders = [make_decoder(field, copies_arrays) for _, field in schema[1]]
    is_tuple = "" in names

    def decode_record(buffer: Any, offset: int) -> tuple[Any, int]:
        values = []
        for decode in decoders:
            value, offset = decode(buffer, offset)
            values.append(value)
        return tuple(values) if is_tuple else dict(zip(names, values, strict=True)), offset

    return decode_record


def convert_to_list(value: Any) -> list[Any]:
    """Numbers of a dtype that is not built in, such as float32, keep it."""
    if type(value) is not tuple and C_NAMES[value.dtype.name] in BUILTIN_SCHEMAS.values():
        return value.tolist()
    return list(value if type(value) is tuple or value.ndim == 1 else map(convert_to_list, value))


def make_list_decoder(schema: Schema, copies_arrays: bool) -> Decoder:
    decode_item = make_decoder(schema[1], copies_arrays)

    def decode_list(buffer: Any, offset: int) -> tuple[Any, int]:
        items = [None] * VECTOR_LENGTH.unpack_from(buffer, offset)[0]
        offset += VECTOR_LENGTH.size
        for index in range(len(items)):
            items[index], offset = decode_item(buffer, offset)
        return items, offset

    return decode_list


def make_array_decoder(schema: Schema, copies_arrays: bool) -> Decoder:
    import numpy

    order: Any = "F" if schema[0] == "fortran" else "C"
    schema = schema[1] if order == "F" else schema
    dtype = numpy.dtype(DTYPE_NAMES[schema if isinstance(schema, str) else schema[1]])

    def decode_array(buffer: Any, offset: int) -> tuple[Any, int]:
        shape = schema[2] if schema[0] == "array" else ()
        if schema[0] == "vector":
            shape = VECTOR_LENGTH.unpack_from(buffer, offset)
            offset += VECTOR_LENGTH.size
        array = numpy.frombuffer(buffer, dtype, math.prod(shape), offset).reshape(shape)
        if copies_arrays or not array.flags.aligned or order == "F":
            array = array.copy(order)
        array.flags.writeable = copies_arrays
        return array if shape else array[()], offset + array.nbytes

    return decode_array


@functools.cache
def make_decoder(schema: Schema, copies_arrays: bool = True) -> Decoder:
    """Without `copies_arrays`, arrays are read-only and may share the buffer."""
    if schema in SCALAR_FORMATS:
        unpack, size = SCALAR_FORMATS[schema].unpack_from, SCALAR_FORMATS[schema].size
        return lambda buffer, offset: (unpack(buffer, offset)[0], offset + size)
    if schema[0] == "record":
        return make_record_decoder(schema, copies_arrays)
    if schema[0] == "list":
        decode = make_decoder(schema[1], copies_arrays)
        return lambda buffer, offset: (convert_to_list((result := decode(buffer, offset))[0]), result[1])
    if is_item_list(schema):
        return make_list_decoder(schema, copies_arrays)
    if schema not in (TEXT, BYTES):
        return make_array_decoder(schema, copies_arrays)

    def decode_string(buffer: Any, offset: int) -> tuple[Any, int]:
        begin = offset + VECTOR_LENGTH.size
        end = begin + VECTOR_LENGTH.unpack_from(buffer, offset)[0]
        return str(buffer[begin:end], "utf-8") if schema == TEXT else bytes(buffer[begin:end]), end

    return decode_string


def decode_column(schema: Schema, buffer: Any, row_count: int) -> Any:
    """Returns the consecutive values in `buffer` as one NumPy array."""
    import numpy

    if isinstance(schema, str) or schema[0] == "array":
        element, shape = (schema, ()) if isinstance(schema, str) else schema[1:]
        return numpy.frombuffer(buffer, DTYPE_NAMES[element]).reshape(row_count, *shape)
    column, decode, offset = numpy.empty(row_count, object), make_decoder(schema), 0
    for index in range(row_count):
        column[index], offset = decode(buffer, offset)
    return column
