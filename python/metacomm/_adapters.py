"""Values that have no schema of their own, such as dates and DataFrames, as parts that have one.

A tag is a tuple of the name of an adapter and its parameters. It belongs to the schema, so values of one
column share it. Dates and paths become text, which exports show as it is.
"""

import collections
import contextlib
import datetime
import pathlib
import zoneinfo
from typing import Any

Tag = tuple[Any, ...]

NUMBER_KINDS = "biufc"


def get_type_name(value: Any) -> str:
    """For example, "pandas.Series". It does not import the package."""
    return f"{type(value).__module__.partition('.')[0]}.{type(value).__name__}"


def is_plain_array(value: Any) -> bool:
    return get_type_name(value) in ("numpy.ndarray", "numpy.memmap")


def get_zone_name(time: Any) -> str:
    """Returns "" if the ISO text of `time` determines its time zone."""
    if time.tzinfo is None or isinstance(time.tzinfo, datetime.timezone):
        return ""
    is_timestamp = get_type_name(time) == "pandas.Timestamp"
    if name := getattr(time.tzinfo, "key", None) or (is_timestamp and getattr(time.tzinfo, "zone", None)):
        return name
    raise TypeError(f"the time zone {time.tzinfo!r} is not supported; expected one of zoneinfo")


def split_objects(items: Any) -> tuple[Any, Any]:
    """Returns the index of each item's type, and a list of the items of each type."""
    groups: dict[type, list[Any]] = {}
    for item in items:
        groups.setdefault(type(item), []).append(item)
    group_indices = {item_type: index for index, item_type in enumerate(groups)}
    return [group_indices[type(item)] for item in items], tuple(groups.values())


def join_objects(group_indices: list[int], groups: tuple[list[Any], ...]) -> Any:
    import numpy

    iterators = [iter(group) for group in groups]
    return numpy.fromiter((next(iterators[index]) for index in group_indices), object, len(group_indices))


def split_standard_value(value: Any) -> tuple[Tag, Any] | None:
    value_type = type(value)
    if value is None:
        return ("None",), ""
    if value_type in (tuple, dict) and not value:
        return (f"empty {value_type.__name__}",), ""
    if value_type in (dict, collections.OrderedDict):
        return (value_type.__name__,), (list(value), list(value.values()))
    if value_type in (pathlib.PosixPath, pathlib.PurePosixPath):
        return (value_type.__name__,), str(value)
    if value_type is datetime.date:
        return ("date",), value.isoformat()
    if value_type is datetime.datetime and not value.fold:
        return ("datetime", get_zone_name(value)), value.isoformat()
    if value_type is datetime.timedelta:
        return ("timedelta",), value // datetime.timedelta(microseconds=1)
    return None


def split_masked_array(value: Any) -> tuple[Any, Any, Any]:
    import numpy

    return numpy.asarray(value), numpy.ma.getmaskarray(value), value.fill_value


def split_numpy_value(value: Any) -> tuple[Tag, Any] | None:
    import numpy

    type_name, dtype = get_type_name(value), getattr(value, "dtype", None)
    if type_name == "numpy.MaskedConstant":
        return ("masked",), ""
    if type_name == "numpy.MaskedArray":
        data, mask, fill_value = parts = split_masked_array(value)
        if mask.any() or not data.ndim or data.dtype.kind not in NUMBER_KINDS:
            return ("masked array",), parts
        # netCDF4 returns these. They are packed as plain arrays, as in the stored calls of release 0.2.0.
        return ("unmasked array", fill_value.dtype.name, repr(fill_value.item())), data
    if isinstance(value, numpy.generic) and value.dtype.kind in "MmU":
        dtype_name = "U" if value.dtype.kind == "U" else value.dtype.name
        return ("scalar", dtype_name), int(value.view("int64")) if value.dtype.kind == "m" else str(value)
    if dtype is None or not is_plain_array(value):
        return None
    if dtype.kind in "Mm":
        return ("time array", dtype.name), value.astype(dtype.name).view("int64")
    if dtype.kind == "U":
        return ("text array",), (value.shape, value.ravel().tolist(), dtype.str[1:])
    if dtype.kind == "O":
        return ("object array",), (value.shape, *split_objects(value.ravel()))
    return (("0-d array",), value[()]) if dtype.kind in NUMBER_KINDS and not value.ndim else None


def get_elements(value: Any) -> Any:
    """Returns those of a Series or Index, as an array of NumPy or else of pandas."""
    import numpy

    return value.to_numpy() if isinstance(value.dtype, numpy.dtype) else value.array


def get_frequency_name(index: Any) -> str | None:
    """Raises TypeError unless the name gives the frequency again."""
    name = getattr(index, "freqstr", None)
    with contextlib.suppress(ValueError):
        if name is None or type(index)([], freq=name).freq == index.freq:
            return name
    raise TypeError(f"the frequency {index.freq!r} of the index is not supported; set its freq to None")


def has_fixed_offset(times: Any, zone: Any) -> bool:
    """Whether `zone` has the fixed offset of `times`, at those times and in the other seasons."""
    samples = [times, *(times[:1] + datetime.timedelta(days=days) for days in (91, 182, 273))]
    return all(item.tz_convert(zone).tz_localize(None).equals(item.tz_localize(None)) for item in samples)


def get_dtype_name(values: Any) -> str:
    """Raises TypeError unless the name gives the dtype of `values` again, apart from a fixed zone's name."""
    import pandas

    dtype = values.dtype
    offset = dtype.tz.utcoffset(None) if isinstance(dtype, pandas.DatetimeTZDtype) else None
    with contextlib.suppress(TypeError, ValueError):
        parsed = pandas.api.types.pandas_dtype(str(dtype))
        # pandas compares time zones by name, and a fixed one may be named after one with summer time.
        if str(parsed) == str(dtype) and (offset is None or has_fixed_offset(values, parsed.tz)):
            return str(dtype)
    if offset is not None:
        return str(pandas.DatetimeTZDtype(dtype.unit, datetime.timezone(offset)))
    raise TypeError(f"the dtype {dtype} is not supported; use astype, or tz_convert with a zone of zoneinfo")


def split_pandas_value(value: Any) -> tuple[Tag, Any] | None:
    import numpy
    import pandas

    value_type = type(value)
    if value is pandas.NA or value is pandas.NaT:
        return ("NA" if value is pandas.NA else "NaT",), ""
    if value_type is pandas.Timestamp:
        return ("Timestamp", get_zone_name(value)), value.isoformat()
    if value_type is pandas.Timedelta:
        return ("Timedelta",), value.value
    if value_type is pandas.Series:
        return ("Series",), (get_elements(value), value.index, value.name, value.attrs)
    if value_type is pandas.DataFrame:
        columns = [get_elements(column) for _, column in value.items()]
        return ("DataFrame",), (columns, value.index, value.columns, value.attrs)
    if value_type is pandas.RangeIndex:
        return ("RangeIndex",), (value.start, value.stop, value.step, value.name)
    if value_type is pandas.MultiIndex:
        return ("MultiIndex",), tuple(map(value.get_level_values, range(value.nlevels)))
    if isinstance(value, pandas.Index):
        return ("Index",), (get_elements(value), value.name, get_frequency_name(value))
    if value_type is pandas.Categorical:
        return ("Categorical",), (value.codes, value.categories, bool(value.ordered))
    if isinstance(value, pandas.api.extensions.ExtensionArray):
        return ("pandas array", get_dtype_name(value)), numpy.asarray(value.astype(object), object)
    return None


def get_xarray_data(value: Any) -> Any:
    """The attribute `values` would drop a time zone, categories, physical units and missing integers."""
    import numpy
    import xarray

    # Earlier versions of xarray report the dtype object for an index with a time zone or categories.
    index = value.variable.to_index() if isinstance(value.variable, xarray.IndexVariable) else None
    is_special_index = (
        type(index).__name__ in ("DatetimeIndex", "CategoricalIndex") and value.dtype.kind == "O"
    )
    if isinstance(value.dtype, numpy.dtype) and not is_special_index:
        if hasattr(value.data, "units"):
            raise TypeError("a DataArray of quantities is not supported; put their units into its attrs")
        return value.values
    if value.ndim != 1:
        raise TypeError(f"a DataArray of {value.dtype} with {value.ndim} dimensions is not supported")
    return value.variable.to_index_variable().to_index().rename(None)


def split_xarray_value(value: Any) -> tuple[Tag, Any] | None:
    if get_type_name(value) != "xarray.DataArray":
        return None
    if any(index.nlevels > 1 for index in value.indexes.values()):
        raise TypeError("a DataArray with a MultiIndex is not supported; use its method unstack")
    # rename_vars and rename_dims leave an index on a coordinate that is not a dimension.
    index_names = [name for name in value.xindexes if name not in value.dims]
    coordinates = {
        name: (part.dims, get_xarray_data(part), part.attrs) for name, part in value.coords.items()
    }
    return ("DataArray", *index_names), (
        get_xarray_data(value),
        coordinates,
        value.dims,
        value.name,
        value.attrs,
    )


def split_value(value: Any) -> tuple[Tag, Any] | None:
    """Returns the tag and the parts of `value`, or None if it has no adapter."""
    splitters = {"numpy": split_numpy_value, "pandas": split_pandas_value, "xarray": split_xarray_value}
    return splitters.get(type(value).__module__.partition(".")[0], split_standard_value)(value)


def join_numpy_value(name: str, parts: Any, dtype_name: str = "", fill_text: str = "") -> Any:
    import numpy

    match name:
        case "masked":
            return numpy.ma.masked
        case "masked array":
            return numpy.ma.array(parts[0], mask=parts[1], fill_value=parts[2])
        case "unmasked array":
            fill_value = (
                fill_text == "True" if dtype_name == "bool" else numpy.dtype(dtype_name).type(fill_text)
            )
            return numpy.ma.array(parts, mask=False, fill_value=fill_value)
        case "scalar":
            return numpy.str_(parts) if dtype_name == "U" else numpy.array(parts, dtype_name)[()]
        case "time array":
            return numpy.asarray(parts).view(dtype_name)
        case "text array":
            return numpy.array(parts[1], parts[2]).reshape(parts[0])
        case "object array":
            return join_objects(*parts[1:]).reshape(parts[0])
        case "0-d array":
            return numpy.array(parts)
    return join_pandas_value(name, parts, dtype_name)


def join_pandas_value(name: str, parts: Any, parameter: str) -> Any:
    import pandas

    def make_series(elements: Any, index: Any = None, label: Any = None) -> Any:
        # Without the dtype, pandas would infer another one from objects.
        return pandas.Series(elements, index, elements.dtype, label)

    match name:
        case "NA" | "NaT":
            return getattr(pandas, name)
        case "Timestamp":
            return pandas.Timestamp(parts).tz_convert(parameter) if parameter else pandas.Timestamp(parts)
        case "Timedelta":
            return pandas.Timedelta(parts)
        case "RangeIndex":
            return pandas.RangeIndex(*parts[:3], name=parts[3])
        case "MultiIndex":
            return pandas.MultiIndex.from_arrays(parts)
        case "Index":
            index = pandas.Index(parts[0], parts[0].dtype, name=parts[1], tupleize_cols=False)
            return type(index)(index, freq=parts[2]) if parts[2] else index
        case "Categorical":
            return pandas.Categorical.from_codes(*parts)
        case "pandas array":
            return pandas.array(parts, parameter)
        case "Series":
            value = make_series(*parts[:3])
        case _:
            value = pandas.DataFrame(dict(enumerate(map(make_series, parts[0]))), range(len(parts[1])))
            value.index, value.columns = parts[1:3]
    value.attrs = parts[3]
    return value


def join_data_array(parts: Any, index_names: Tag) -> Any:
    import xarray

    array = xarray.DataArray(*parts)
    for name in index_names:
        array = array.set_xindex(name)
    return array


def join_value(tag: Tag, parts: Any) -> Any:
    """The inverse of split_value."""
    match tag[0]:
        case "None":
            return None
        case "empty tuple":
            return ()
        case "empty dict":
            return {}
        case "dict":
            return dict(zip(*parts, strict=True))
        case "OrderedDict":
            return collections.OrderedDict(zip(*parts, strict=True))
        case "PosixPath" | "PurePosixPath":
            return getattr(pathlib, tag[0])(parts)
        case "date":
            return datetime.date.fromisoformat(parts)
        case "datetime":
            time = datetime.datetime.fromisoformat(parts)
            return time.replace(tzinfo=zoneinfo.ZoneInfo(tag[1])) if tag[1] else time
        case "timedelta":
            return datetime.timedelta(microseconds=parts)
        case "DataArray":
            return join_data_array(parts, tag[1:])
    return join_numpy_value(tag[0], parts, *tag[1:])
