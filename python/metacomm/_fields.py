"""The results of metacomm.map, as fields that exports and summaries understand.

Labels become field names or coordinates, a mask becomes a missing value, and a time an integer with units.
"""

import dataclasses
import datetime
import json
import math
import pathlib
import sys
from collections.abc import Container
from typing import Any

from ._adapters import get_type_name, is_plain_array
from ._labels import AttributedNumber, convert_labelled_values, get_attributes
from ._values import (
    BUILTIN_SCHEMAS,
    DTYPE_NAMES,
    AnnotatedArray,
    Schema,
    convert_to_array,
    describe_schema,
    infer_schema,
    merge_schemas,
)

TIME_UNITS = {"D": "days", "h": "hours", "m": "minutes", "s": "seconds"} | {
    f"{symbol}s": f"{prefix}seconds" for symbol, prefix in (("m", "milli"), ("u", "micro"), ("n", "nano"))
}
TIME_TYPES = (datetime.date, datetime.timedelta)
TEXT_TYPES = (str, pathlib.PurePath)
# NetCDF's default fill value for floats.
FLOAT_MISSING_VALUE = 9.9692099683868690e36


def convert_time(value: Any) -> Any:
    """Returns a date, a time or a duration as a NumPy scalar. A time with a zone becomes UTC."""
    import numpy

    if getattr(value, "nanosecond", 0) or getattr(value, "nanoseconds", 0):
        raise TypeError(f"{value!r} is not a whole number of microseconds; use its method to_numpy")
    if isinstance(value, datetime.timedelta):
        return numpy.timedelta64(value, "us")
    if not isinstance(value, datetime.datetime):
        return numpy.datetime64(value, "D")
    return numpy.datetime64(value.replace(tzinfo=None) - (value.utcoffset() or datetime.timedelta()), "us")


def convert_times(values: list[Any]) -> Any:
    """pandas.NaT takes the dtype of the other `values`. Without any, the array's dtype has no unit."""
    import numpy

    known_times = [convert_time(value) for value in values if value == value]
    times = numpy.full(len(values), "NaT", convert_to_array(known_times).dtype if known_times else "M8")
    times[[value == value for value in values]] = known_times
    return times


def annotate_times(times: Any) -> AnnotatedArray:
    import numpy

    unit, multiple = numpy.datetime_data(times.dtype)
    if unit == "generic" and numpy.isnat(times).all():
        # Without units, it is valid in a field of dates, of times and of durations.
        return dataclasses.replace(annotate_times(times.astype(f"{times.dtype.kind}8[us]")), units="")
    if unit not in TIME_UNITS or multiple != 1:
        unit = "D" if unit in "YMW" and times.dtype.kind == "M" else "us"
        times = times.astype(f"{times.dtype.kind}8[{unit}]", casting="safe")
    array = AnnotatedArray(
        times.astype(times.dtype.name).view("int64"),
        TIME_UNITS[unit],
        attributes={"python_dtype": times.dtype.name},
    )
    if times.dtype.kind == "M":
        array.units += " since 1970-01-01"
        array.attributes["calendar"] = "proleptic_gregorian"
    if numpy.isnat(times).any():
        array.missing_value = numpy.int64(-(2**63)).tobytes()
    return array


def annotate_masked_array(values: Any) -> AnnotatedArray:
    import numpy

    if values.dtype.kind not in "iuf":
        if numpy.ma.is_masked(values):
            raise TypeError(f"a masked array of {values.dtype} would lose its mask; expected real numbers")
        return annotate_array(numpy.asarray(values))
    limits = None if values.dtype.kind == "f" else numpy.iinfo(values.dtype)
    marker = values.dtype.type((limits.min or limits.max) if limits else FLOAT_MISSING_VALUE)
    if (values.compressed() == marker).any():
        raise TypeError(f"a masked array has the value {marker}, which marks its masked elements")
    filled = numpy.asarray(values.filled(marker))
    return AnnotatedArray(filled, missing_value=marker.tobytes(), attributes={"python_masked": ""})


def annotate_array(value: Any) -> AnnotatedArray:
    """`value` is any array of NumPy, pandas or xarray."""
    import numpy

    if getattr(value.dtype, "tz", None):
        value = sys.modules["pandas"].DatetimeIndex(value).tz_convert(None)
    if hasattr(value.dtype, "numpy_dtype") and value.isna().any():
        data = value.to_numpy(value.dtype.numpy_dtype, na_value=0)
        value = numpy.ma.array(data, mask=numpy.asarray(value.isna()))
    if isinstance(value, numpy.ma.MaskedArray):
        return annotate_masked_array(value)
    values = numpy.asarray(value, getattr(value.dtype, "numpy_dtype", None))
    if values.dtype.kind in "OUT":
        items = values.ravel().tolist()
        if all(isinstance(item, TEXT_TYPES) for item in items):
            return AnnotatedArray(numpy.array(list(map(str, items)), object).reshape(values.shape))
        if all(isinstance(item, TIME_TYPES) for item in items):
            values = convert_times(items).reshape(values.shape)
    return annotate_times(values) if values.dtype.kind in "Mm" else AnnotatedArray(values)


def annotate_coordinate(labels: Any) -> AnnotatedArray:
    import numpy

    if hasattr(labels, "to_timestamp"):
        labels = labels.to_timestamp()
    if labels.dtype.kind == "M":
        # Few readers of NetCDF know nanoseconds, which pandas uses even for days.
        times = numpy.asarray(labels.tz_convert(None) if getattr(labels, "tz", None) else labels)
        seconds = times.astype("datetime64[s]")
        return annotate_times(seconds if (seconds == times).all() else times)
    if labels.dtype.kind in "OUT":
        texts = [str(label).encode() for label in numpy.asarray(labels).ravel()]
        return AnnotatedArray(numpy.array(texts, "S").reshape(labels.shape))
    return annotate_array(labels)


def list_coordinates(value: Any) -> tuple[list[str], dict[str, tuple[Any, Any]]]:
    """Returns the dimension names of a Series or DataArray, and its coordinates with their dimensions."""
    if hasattr(value, "coords"):
        return list(map(str, value.dims)), {
            str(name): (part, part.dims) for name, part in value.coords.items()
        }
    if value.index.name is None and value.index.equals(sys.modules["pandas"].RangeIndex(len(value))):
        return [], {}
    name = "index" if value.index.name is None else str(value.index.name)
    return [name], {name: (value.index.to_flat_index(), [name])}


def apply_encoding(field: AnnotatedArray, attributes: dict[Any, Any]) -> None:
    """Applies CF's markers, scale and offset, which an array has in `attrs` unless it is decoded."""
    import numpy

    values = field.values
    if values.dtype.kind not in "iuf" or "python_dtype" in field.attributes:
        return
    markers: list[Any] = [
        marker
        for key in ("_FillValue", "missing_value", "nodatavals")
        for marker in numpy.ravel(attributes.get(key, ()))
        if isinstance(marker, (numpy.number, int, float)) and marker == marker
    ]
    if values.dtype.kind != "f":
        limits = numpy.iinfo(values.dtype)
        markers = [marker for marker in markers if limits.min <= marker <= limits.max and marker % 1 == 0]
    typed_markers = numpy.array(markers, values.dtype.name)
    if field.missing_value:
        typed_markers = numpy.append(numpy.frombuffer(field.missing_value, values.dtype.name), typed_markers)
    scale, offset = float(attributes.get("scale_factor", 1)), float(attributes.get("add_offset", 0))
    if scale != 1 or offset != 0:
        is_unsigned = values.dtype.kind == "i" and str(attributes.get("_Unsigned")).lower() == "true"
        packed = values.astype(f"u{values.itemsize}") if is_unsigned else values
        unpacked = packed.astype("f8") * scale + offset
        field.values = numpy.where(numpy.isin(values, typed_markers), numpy.nan, unpacked)
        field.missing_value = b""
    elif markers:
        field.values = numpy.where(numpy.isin(values, typed_markers), typed_markers[0], values)
        field.missing_value = typed_markers[0].tobytes()


def apply_attributes(field: AnnotatedArray, attributes: dict[Any, Any]) -> AnnotatedArray:
    """Gives `field` those `attrs` that describe its values."""
    field.units = field.units or str(attributes.get("units", ""))
    field.attributes |= {
        key: str(attributes[key]) for key in ("long_name", "standard_name") if key in attributes
    }
    if (calendar := str(attributes.get("calendar", "standard"))) not in ("standard", "gregorian"):
        field.attributes.setdefault("calendar", calendar)
    apply_encoding(field, attributes)
    return field


def annotate_labelled_array(name: str, path: str, value: Any) -> dict[str, AnnotatedArray]:
    """Returns the field `name`, whose full name is `path`, and its coordinates."""
    fields = {name: annotate_array(value)}
    dimensions, coordinates = list_coordinates(value)
    sources = {name: (value, dimensions)}
    for coordinate_name, source in coordinates.items():
        fields[f"{name}.{coordinate_name}"] = coordinate = annotate_coordinate(source[0])
        coordinate.attributes["coordinate_of"] = path
        sources[f"{name}.{coordinate_name}"] = source
    for field_name, (source, names) in sources.items():
        field = apply_attributes(fields[field_name], get_attributes(source))
        if names:
            field.attributes["dimensions"] = "/".join(map(str, names))
    # rioxarray keeps the reference system in a scalar coordinate.
    for source, _ in sources.values():
        attributes = getattr(source, "attrs", {})
        if system := attributes.get("crs_wkt") or attributes.get("spatial_ref") or attributes.get("crs"):
            fields[name].attributes["crs"] = str(system)
    return fields


def is_text_sequence(value: Any) -> bool:
    """Of a list, or of an array or Series of one dimension without labels."""
    if type(value) is not list:
        is_unlabelled = get_type_name(value) == "pandas.Series" and not list_coordinates(value)[0]
        if not (is_unlabelled or is_plain_array(value)) or value.ndim != 1:
            return False
    return len(value) > 0 and all(isinstance(item, TEXT_TYPES) for item in value)


def annotate_field(name: str, prefix: str, value: Any) -> dict[str, Any]:
    """Returns the field `name` and its coordinates. `prefix` has the names of the enclosing records."""
    if type(value) in BUILTIN_SCHEMAS:
        return {name: value}
    if isinstance(value, dict) or type(value) is tuple:
        return {name: annotate_record(value, f"{prefix}{name}.")}
    if value is None:
        return {name: math.nan}
    if isinstance(value, AttributedNumber):
        return {name: apply_attributes(annotate_array(value.value), value.attrs)}
    if type(value) is list and value and all(isinstance(item, TIME_TYPES) for item in value):
        value = convert_times(value)
    if is_text_sequence(value):
        return {name: list(map(str, value))}
    if isinstance(value, pathlib.PurePath):
        return {name: str(value)}
    if get_type_name(value) in ("pandas.Series", "xarray.DataArray"):
        return annotate_labelled_array(name, prefix + name, value)
    if isinstance(value, TIME_TYPES):
        value = convert_times([value])[0]
    if hasattr(value, "dtype") and (
        value.dtype.kind in "Mm" or not (is_plain_array(value) or value.shape == ())
    ):
        return {name: annotate_array(value)}
    return {name: annotate_array(value) if hasattr(value, "mask") else value}


def annotate_record(record: dict[Any, Any] | tuple[Any, ...], prefix: str) -> Any:
    items = (
        record if isinstance(record, dict) else {f"field_{index}": part for index, part in enumerate(record)}
    )
    fields: dict[str, Any] = {}
    for name, value in items.items():
        for field_name, field in annotate_field(name, prefix, value).items():
            if field_name in fields:
                raise TypeError(f"{prefix}{field_name} is the name of both a field and a coordinate")
            fields[field_name] = field
    return tuple(fields.values()) if type(record) is tuple and len(fields) == len(record) else fields


def annotate_result(result: Any) -> Any:
    if result is None:
        raise TypeError("the result has the type NoneType; does the function lack a return statement?")
    if isinstance(result, dict) or type(result) is tuple:
        return annotate_record(result, "")
    fields = annotate_field("value", "", result)
    return fields if isinstance(fields["value"], AnnotatedArray) else fields["value"]


def is_coordinate(schema: Schema) -> bool:
    return schema[0] == "annotated" and "coordinate_of" in json.loads(schema[2])["attributes"]


def widen_integers(schema: Schema) -> Schema | None:
    """Returns `schema` with doubles in place of its integers, or None if those count the units of a time."""
    if schema[0] in ("array", "vector"):
        return schema[0], widen_integers(schema[1]), *schema[2:]
    if schema[0] != "annotated":
        return "double" if DTYPE_NAMES.get(schema, "").startswith(("int", "uint")) else schema
    annotations, widened = json.loads(schema[2]), widen_integers(schema[1])
    if "python_dtype" in annotations["attributes"]:
        return None
    if annotations["missing"] and widened != schema[1]:
        import numpy

        element = schema[1] if isinstance(schema[1], str) else schema[1][1]
        marker = numpy.frombuffer(bytes(annotations["missing"]), DTYPE_NAMES[element])
        annotations["missing"] = list(marker.astype("f8").tobytes())
    return "annotated", widened, json.dumps(annotations)


def widen_rounded_fields(schema: Schema, rounded_names: Container[str], name: str = "") -> Schema:
    """A field with `precision` has floats, also where it is an integer, as max(0, depth) may be."""
    if schema[0] != "record":
        return (widen_integers(schema) or schema) if (name or "value") in rounded_names else schema
    prefix = name + "." if name else ""
    return "record", tuple(
        (key, widen_rounded_fields(field, rounded_names, prefix + (key or f"field_{index}")))
        for index, (key, field) in enumerate(schema[1])
    )


def apply_declaration(declared: Schema, schema: Schema) -> Schema | None:
    """Returns `declared` with the annotations and coordinates of `schema`, or None if they disagree."""
    if schema[0] == "annotated":
        inner = apply_declaration(declared, schema[1])
        if inner == "double" != schema[1]:
            return widen_integers(schema)
        return inner and ("annotated", inner, schema[2])
    if schema[0] != "record":
        is_widened = schema == "int64_t" and declared == "double"
        return declared if is_widened or merge_schemas(declared, schema) == declared else None
    is_annotated_value = schema[1][0][0] == "value" and schema[1][0][1][0] == "annotated"
    if declared[0] != "record" and not is_annotated_value:
        return None
    declared_fields = dict(declared[1]) if declared[0] == "record" else {"value": declared}
    if list(declared_fields) != [name for name, field in schema[1] if not is_coordinate(field)]:
        return None
    fields = []
    for name, field in schema[1]:
        if not is_coordinate(field):
            field = apply_declaration(declared_fields[name], field)
        elif declared_fields.get(name.rpartition(".")[0], "")[:1] == ("vector",) and field[1][0] == "array":
            field = "annotated", ("vector", field[1][1]) if field[1][1] != "char" else field[1], field[2]
        fields.append((name, field))
    return ("record", tuple(fields)) if all(field for _, field in fields) else None


def prepare_result(result: Any, is_table: bool, is_declared: bool) -> tuple[Schema, Any]:
    """Returns the schema of a unit's result, and the value to encode with it."""
    if not is_table and not is_declared:
        return infer_schema(result), result
    if "pandas" in sys.modules:
        result = convert_labelled_values(result, keeps_attributes=is_table)
    if is_table:
        result = annotate_result(result)
    return infer_schema(result, is_field=True), result


def choose_stored_schema(declared: Schema | None, schema: Schema) -> Schema:
    """Raises TypeError unless a result with `schema` is of the declared type, if there is one."""
    if stored := apply_declaration(declared, schema) if declared else schema:
        return stored
    remedy = "; declare a time or a duration as int" if "python_dtype" in str(schema) else ""
    raise TypeError(
        f"the result has the type {describe_schema(schema)}, and result_type is {describe_schema(declared)}"
        + remedy
    )
