"""Python values as packed values of this host's byte order. Conversion between ABIs is left to the library.

A schema is the hashable form of a type, and its JSON form is what the library reads and writes:

    "double"                            a scalar, by its C name
    ("array", "float", (2, 3))          an array of fixed shape
    ("vector", "float")                 one dimension of variable length; "char" is a str, and "byte" a bytes
    ("vector", ("vector", "char"))      a list of items of one type, other than numbers
    ("record", (("peak", "double"),))   a dict, or a tuple if the names are empty

A wrapper has the packed form of its second element, and tells the decoder what to make of it:

    ("list", ("vector", "double"))      a list, from an array or a tuple
    ("numpy", "double")                 a NumPy scalar, or a list of them, where built-in numbers would do
    ("mixed", LIST, ((0, "int"),))      a list of floats or of ints, which has other types at these indices
    ("fortran", ("array", ...))         an array in Fortran order
    ("adapted", TEXT, ("date",))        the value that _adapters.py makes of these parts and this tag
    ("annotated", "float", "{...}")     a field with the annotations of an AnnotatedArray, in JSON

NumPy is imported only for values that need it.
"""

import dataclasses
import functools
import json
import math
import numbers
import struct
import sys
from collections.abc import Callable
from typing import Any

from ._adapters import (
    NUMBER_KINDS,
    get_type_name,
    is_plain_array,
    join_value,
    split_masked_array,
    split_value,
)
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
WRAPPERS = ("list", "numpy", "mixed", "fortran", "adapted", "annotated")


@dataclasses.dataclass
class AnnotatedArray:
    """A field of a result, with the annotations of Field in src/datatype/type.h. Bytes are text."""

    values: Any
    units: str = ""
    missing_value: bytes = b""
    attributes: dict[str, str] = dataclasses.field(default_factory=dict)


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
    array = numpy.asanyarray(value)
    if "numpy.ma" in sys.modules and numpy.ma.is_masked(array):  # Such as a variable of netCDF4.
        raise TypeError("the array has masked elements; index it with [:], and use filled(numpy.nan)")
    array = numpy.asarray(array)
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


def make_array_schema(element: Schema, shape: tuple[int, ...]) -> Schema:
    return ("array", element, shape) if shape else element


def mark_numpy_scalar(schema: Schema) -> Schema:
    """The scalars of other dtypes are always decoded as NumPy's."""
    return ("numpy", schema) if schema in BUILTIN_SCHEMAS.values() else schema


def list_number_types(items: list[Any]) -> set[type] | None:
    """Returns the types in a list of numbers, or in nested lists of one shape. Otherwise returns None."""
    item_types = set(map(type, items))
    if item_types == {list}:
        is_rectangular = len(set(map(len, items))) == 1
        return list_number_types([part for item in items for part in item]) if is_rectangular else None
    are_numbers = all(issubclass(kind, numbers.Number) or "bool" in kind.__name__ for kind in item_types)
    return item_types if are_numbers else None


def infer_number_list_schema(items: list[Any]) -> Schema | None:
    """Returns None unless one array holds `items`, and each can be given its type again."""
    number_types = list_number_types(items)
    if number_types is None:
        return None
    array = convert_to_array(items)
    if array.dtype.kind not in NUMBER_KINDS:
        return None
    schema = "list", make_array_schema(get_scalar_schema(array.dtype), array.shape)
    if number_types == {array.dtype.type}:
        return "numpy", schema
    builtin_type = type(array.dtype.type(0).item())
    if array.dtype != builtin_type:
        return None
    other_types = number_types - {builtin_type}
    if not other_types:
        return schema
    if builtin_type is complex or not all(map(is_restorable_type, other_types)):
        return None
    types = enumerate(map(type, flatten_list(items)))
    return "mixed", schema, tuple((index, other.__name__) for index, other in types if other in other_types)


def is_restorable_type(number_type: type) -> bool:
    return number_type is int or (number_type.__module__ == "numpy" and number_type.__name__ in C_NAMES)


def flatten_list(items: list[Any]) -> list[Any]:
    return flatten_list([part for item in items for part in item]) if type(items[0]) is list else items


def infer_list_schema(items: list[Any]) -> Schema:
    """Each item keeps its type: as nested lists, arrays would be concatenated by +, and equal no tuple."""
    if schema := infer_number_list_schema(items):
        return schema
    schemas = [infer_schema(item) for item in items]
    merged = functools.reduce(lambda left, right: left and merge_schemas(left, right), set(schemas))
    if isinstance(merged, tuple):
        return "vector", merged
    return "list", ("record", tuple(("", schema) for schema in schemas))


def infer_exact_schema(value: Any) -> Schema | None:
    if type(value) is dict and value and all(type(key) is str and key for key in value):
        return "record", tuple([(name, infer_schema(part)) for name, part in value.items()])
    if type(value) is list:
        return infer_list_schema(value)
    if get_type_name(value).startswith("numpy.") and getattr(value, "dtype", None) is not None:
        if value.dtype.kind in NUMBER_KINDS and type(value) is value.dtype.type:
            return mark_numpy_scalar(get_scalar_schema(value.dtype))
        if value.dtype.kind in NUMBER_KINDS and is_plain_array(value) and value.ndim:
            schema = make_array_schema(get_scalar_schema(value.dtype), value.shape)
            return schema if value.flags.c_contiguous or not value.flags.f_contiguous else ("fortran", schema)
    if adapted := split_value(value):
        return "adapted", infer_schema(adapted[1]), adapted[0]
    return None


def infer_field_schema(value: Any) -> Schema | None:
    if isinstance(value, dict) and value:
        if invalid_keys := [key for key in value if not isinstance(key, str) or not key]:
            raise TypeError(f"the key {invalid_keys[0]!r} is not a field name; expected a non-empty str")
        return "record", tuple([(name, infer_schema(value[name], True)) for name in sorted(value)])
    if isinstance(value, str):
        return TEXT
    if isinstance(value, AnnotatedArray):
        array = value.values
        if array.dtype.kind == "S":
            schema: Schema = "array", "char", (*array.shape, array.itemsize)
        elif array.dtype.kind == "O" and all(type(item) is str for item in array.flat):
            schema = make_array_schema(TEXT, array.shape)
        else:
            schema = make_array_schema(get_scalar_schema(array.dtype), array.shape)
        annotations = {
            "units": value.units,
            "missing": list(value.missing_value),
            "attributes": value.attributes,
        }
        return "annotated", schema, json.dumps(annotations)
    if type(value) is list and value and all(type(item) is str for item in value):
        return "array", TEXT, (len(value),)
    if hasattr(value, "__array__") or type(value) is list:
        array = convert_to_array(value)
        return make_array_schema(get_scalar_schema(array.dtype), array.shape)
    return None


def infer_schema(value: Any, is_field: bool = False) -> Schema:
    """Returns the schema of `value`, or raises TypeError.

    The decoded value equals `value` in type, labels and mask. With `is_field`, it is only stored: fields are
    sorted by name, and any array-like is an array.
    """
    if schema := BUILTIN_SCHEMAS.get(type(value)):
        return schema
    if type(value) is tuple and value:
        return "record", tuple([("", infer_schema(item, is_field)) for item in value])
    if schema := infer_field_schema(value) if is_field else infer_exact_schema(value):
        return schema
    raise TypeError(
        f"a value of the type {type(value).__name__} is not supported; expected a number, text, a date, a "
        "path, an array, a Series, DataFrame or DataArray, or a plain list, tuple or dict of them"
    )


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
    return make_array_schema(get_scalar_schema(dtype.base), dtype.shape)


def parse_schema(json_value: Any) -> Schema:
    return tuple(map(parse_schema, json_value)) if isinstance(json_value, list) else json_value


def describe_schema(schema: Schema) -> str:
    """For example, "{depth: float32[2, 3], peak: float64}"."""
    if isinstance(schema, str):
        return DTYPE_NAMES.get(schema, schema)
    if schema in (TEXT, BYTES):
        return "str" if schema == TEXT else "bytes"
    if schema[0] == "adapted":
        return " ".join(schema[2]).strip()
    if schema[0] in WRAPPERS:
        return {"list": "list of ", "numpy": "NumPy "}.get(schema[0], "") + describe_schema(schema[1])
    if schema[0] == "record":
        fields = [f"{name}: " * bool(name) + describe_schema(field) for name, field in schema[1]]
        return "{" + ", ".join(fields) + "}"
    return describe_schema(schema[1]) + (str(list(schema[2])) if schema[0] == "array" else "[]")


def is_item_list(schema: Schema) -> bool:
    return schema[0] == "vector" and not isinstance(schema[1], str)


def add_mask(schema: Schema) -> Schema:
    """Returns the schema of a masked array for that of one without masked elements."""
    if schema[0] != "adapted" or schema[2][0] != "unmasked array":
        return schema
    data = schema[1][1] if schema[1][0] == "fortran" else schema[1]
    parts = data, (data[0], "_Bool", *data[2:]), mark_numpy_scalar(C_NAMES[schema[2][1]])
    return "adapted", ("record", tuple(("", part) for part in parts)), ("masked array",)


def merge_schemas(left: Schema, right: Schema) -> Schema | None:
    """Returns the schema that gives both kinds of value back, if there is one."""
    if left == right:
        return left
    if isinstance(left, str) or isinstance(right, str):
        return None
    if "fortran" in (left[0], right[0]):
        return merge_schemas(*(side[1] if side[0] == "fortran" else side for side in (left, right)))
    if left[0] in WRAPPERS or right[0] in WRAPPERS:
        if left[2:] != right[2:]:
            left, right = add_mask(left), add_mask(right)
        merged = merge_schemas(left[1], right[1]) if (left[0], left[2:]) == (right[0], right[2:]) else None
        return merged and (left[0], merged, *left[2:])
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


def encode_float(value: float) -> bytes:
    if (
        type(value) is not float
        and value == value
        and float(value) != getattr(value, "item", lambda: value)()
    ):
        raise TypeError(f"the integer {value} is among floats, and has no exact float value")
    return SCALAR_FORMATS["double"].pack(value)


def make_wrapper_encoder(schema: Schema) -> Encoder:
    if schema[0] == "annotated" and schema[1][:2] == ("array", "char"):
        return lambda value: value.values.tobytes()
    if schema[0] == "annotated" and (schema[1] == TEXT or schema[1][1] == TEXT):
        return lambda value: b"".join(map(make_encoder(TEXT), value.values.flat))
    encode = make_encoder(schema[1])
    if schema[0] == "adapted" and schema[2] == ("masked array",):
        return lambda value: encode(split_masked_array(value))
    if schema[0] == "adapted":
        return lambda value: encode(split_value(value)[1])  # type: ignore[index]
    return (lambda value: encode(value.values)) if schema[0] == "annotated" else encode


@functools.cache
def make_encoder(schema: Schema) -> Encoder:
    """The encoder does not check its value against `schema`."""
    if schema == "int64_t":
        return encode_integer
    if schema == "double":
        return encode_float
    if schema in SCALAR_FORMATS:
        return SCALAR_FORMATS[schema].pack
    if schema[0] in WRAPPERS:
        return make_wrapper_encoder(schema)
    if schema == BYTES:
        return lambda value: VECTOR_LENGTH.pack(len(value)) + value
    if schema == TEXT:
        encode_bytes = make_encoder(BYTES)
        return lambda value: encode_bytes(value.encode())
    if is_item_list(schema):
        encode_item = make_encoder(schema[1])
        return lambda value: VECTOR_LENGTH.pack(len(value)) + b"".join(map(encode_item, value))
    if schema[:2] == ("array", TEXT):  # Only a field has this type.
        return lambda value: b"".join(map(make_encoder(TEXT), value))
    if schema[0] == "record":
        fields = [(name or index, make_encoder(field)) for index, (name, field) in enumerate(schema[1])]
        return lambda value: b"".join([encode(value[key]) for key, encode in fields])
    import numpy

    dtype = numpy.dtype(DTYPE_NAMES[schema if isinstance(schema, str) else schema[1]])

    def encode_elements(value: Any) -> bytes:
        if dtype.kind == "f" and (array := numpy.asarray(value)).dtype.kind in "iu":
            for integer in (
                array[(array > 2**53) | (array < -(2**53))].tolist() if array.itemsize == 8 else ()
            ):
                encode_float(integer)  # It refuses an integer that has no exact float value.
        return numpy.asarray(value, dtype).tobytes()

    if schema[0] == "vector":
        return lambda value: VECTOR_LENGTH.pack(len(value)) + encode_elements(value)
    return encode_elements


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


def convert_to_list(value: Any, keeps_dtype: bool = False) -> list[Any]:
    if type(value) is tuple or (keeps_dtype and value.ndim == 1):
        return list(value)
    return [convert_to_list(row, True) for row in value] if keeps_dtype else value.tolist()


def restore_number_types(array: Any, type_names: tuple[tuple[int, str], ...]) -> list[Any]:
    import numpy

    items = array.astype(object)
    for index, type_name in type_names:
        number_type: Any = int if type_name == "int" else numpy.dtype(type_name).type
        items.flat[index] = number_type(array.flat[index])
    return items.tolist()


def make_wrapper_decoder(schema: Schema, copies_arrays: bool) -> Decoder:
    kind, inner = schema[:2]
    if kind == "numpy" and isinstance(inner, str):
        return make_array_decoder(inner, copies_arrays)
    converters: dict[str, Callable[[Any], Any]] = {
        "list": convert_to_list,
        "numpy": lambda array: convert_to_list(array, keeps_dtype=True),
        "mixed": lambda array: restore_number_types(array, schema[2]),
        "adapted": lambda parts: join_value(schema[2], parts),
    }
    convert = converters[kind]
    decode = make_decoder(inner[1] if kind in ("numpy", "mixed") else inner, copies_arrays)
    return lambda buffer, offset: (convert((result := decode(buffer, offset))[0]), result[1])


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
    if schema == "double _Complex":
        return lambda buffer, offset: (complex(*struct.unpack_from("=dd", buffer, offset)), offset + 16)
    if schema[0] in WRAPPERS and schema[0] != "fortran":
        return make_wrapper_decoder(schema, copies_arrays)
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

    if schema[0] in ("numpy", "mixed", "list", "fortran"):
        return decode_column(schema[1], buffer, row_count)
    if isinstance(schema, str) or schema[0] == "array":
        element, shape = (schema, ()) if isinstance(schema, str) else schema[1:]
        return numpy.frombuffer(buffer, DTYPE_NAMES[element]).reshape(row_count, *shape)
    column, decode, offset = numpy.empty(row_count, object), make_decoder(schema), 0
    for index in range(row_count):
        column[index], offset = decode(buffer, offset)
    return column.astype(schema[2][1]) if schema[0] == "adapted" and schema[2][0] == "scalar" else column
