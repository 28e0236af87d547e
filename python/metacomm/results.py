"""The results of a run of any interface, read on demand."""

from __future__ import annotations

import array
import bisect
import decimal
import functools
import importlib.util
import math
import operator
import os
import tempfile
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any

from ._columns import decode_table_index, read_table_index
from ._elements import ElementSelection, select_elements
from ._fields import TIME_UNITS
from ._library import PREFIX
from ._masks import convert_to_array
from ._reader import Reader
from ._values import decode_column, parse_schema
from .errors import Error, UnitsFailedError, warn_of_results

if TYPE_CHECKING:
    import numpy
    import pandas
    import xarray

# The most that is read at once where only a part of each unit's array is selected.
BLOCK_SIZE = 64 << 20
ARRAY_TYPE_CODES = {"float32": "f", "float64": "d"} | {
    f"{sign}int{bits}": code.upper() if sign else code
    for sign in ("", "u")
    for bits, code in ((8, "b"), (16, "h"), (32, "i"), (64, "q"))
}


def count_block_rows(dtype: Any, shape: tuple[int, ...]) -> int:
    return max(BLOCK_SIZE // (dtype.itemsize * math.prod(shape[1:]) or 1), 1)


def are_basic_keys(keys: tuple[Any, ...]) -> bool:
    """NumPy treats a bool as an index array."""
    return all(item is None or item is Ellipsis or type(item) in (int, slice) for item in keys)


def get_time_resolution(dtype_name: str) -> int:
    """A finer one is greater."""
    return list(TIME_UNITS).index(dtype_name.partition("[")[2].rstrip("]"))


class UnitRanges:
    """A set of unit ids, as ascending boundaries: begin, end, begin, end, ..."""

    def __init__(self, boundaries: list[int]) -> None:
        self.boundaries = boundaries
        self.ranges = list(map(range, boundaries[::2], boundaries[1::2]))

    def __len__(self) -> int:
        return sum(map(len, self.ranges))

    def __contains__(self, unit_id: int) -> bool:
        return bisect.bisect_right(self.boundaries, unit_id) % 2 == 1

    def find_members(self, unit_ids: numpy.ndarray) -> numpy.ndarray:
        import numpy

        return numpy.searchsorted(self.boundaries, unit_ids, side="right") % 2 == 1

    def to_array(self) -> numpy.ndarray:
        import numpy

        return numpy.concatenate([numpy.arange(part.start, part.stop) for part in [range(0), *self.ranges]])


class Field:
    """One result field of all units. It is indexed like a NumPy array whose first index is the unit id.

    One unit without a result raises an error. Among several, it has NaN if the field has floats, None if it
    has objects, NaT if it has times, and otherwise the array is masked. The field's missing value, if any, is
    treated likewise. `dimensions` has the names of its arrays' dimensions, and `coordinates` their labels.
    `units` is empty if the members differ in them.
    """

    def __init__(self, results: Results, description: dict[str, Any]) -> None:
        self._results = results
        self._description = description
        self.name: str = description["name"]
        self.units: str = description["units"]
        self._attributes: dict[str, str] = description["attributes"]
        # The units by the dtype of their times, if they differ in it. The field has the finest one.
        self._time_types = {name: UnitRanges(units) for name, units in description["time_types"].items()}
        if any(self._time_types):
            self._attributes["python_dtype"] = max(filter(None, self._time_types), key=get_time_resolution)
        # The first unit with each of the physical units that the members have, if those differ.
        self._member_units = {units: ids[0] for units, ids in description["member_units"].items() if units}
        if any(self._time_types) and self._member_units:
            finest_id = self._time_types[self._attributes["python_dtype"]].boundaries[0]
            self._member_units = {
                units: first for units, first in self._member_units.items() if first == finest_id
            }
        if self._member_units:
            self.units = next(iter(self._member_units)) if len(self._member_units) == 1 else ""
        self.dimensions = tuple(filter(None, self._attributes.get("dimensions", "").split("/")))
        self.coordinates = {
            part["name"][len(self.name) + 1 :]: Field(results, part) for part in description["coordinates"]
        }
        self._kind = description["kind"]
        self._is_ragged = description["is_ragged"]
        # The library describes a complex number as a last dimension of 2.
        self._is_complex = description["is_complex"] and self._kind == "number"
        self._unit_shape = tuple(description["shape"][: -1 if self._is_complex else None])
        self.shape: tuple[int, ...] = (results.unit_count, *(() if self._is_ragged else self._unit_shape))
        self.ndim = len(self.shape)
        self._is_scalar = not self._unit_shape and not self._is_ragged

    @property
    def dtype(self) -> numpy.dtype[Any]:
        """`object` for text, files, arrays of variable length, and floats that are wider than float64."""
        import numpy

        if self._kind != "number" or self._is_ragged:
            return numpy.dtype(object)
        return self._convert_numbers(numpy.empty(0, self._description["dtype"])).dtype

    def __len__(self) -> int:
        return self.shape[0]

    def __repr__(self) -> str:
        return f"<metacomm.Field {self.name!r}, shape {self.shape}>"

    def __eq__(self, other: object) -> bool:
        if isinstance(other, Field):
            return self is other
        raise TypeError(f"the field {self.name} is not an array; index it with [:] before comparing it")

    __hash__ = object.__hash__

    def __iter__(self) -> Iterator[Any]:
        block_length = self._get_block_length() if importlib.util.find_spec("numpy") else 0
        for first in range(0, len(self), block_length or len(self)):
            yield from self[first : first + (block_length or len(self))]

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> numpy.ndarray:
        array: numpy.ndarray = convert_to_array(self[:], dtype, self.name, "index it with [:]")
        return array

    def __getitem__(self, key: Any) -> Any:
        if importlib.util.find_spec("numpy") is None:
            return self._read_without_numpy(key)
        import numpy

        keys = key if isinstance(key, tuple) else (key,)
        if not keys or keys[0] is Ellipsis:
            indexed_count = sum(item is not None for item in keys[1:])
            keys = keys[1:] if indexed_count == self.ndim else (slice(None), *keys)
        unit_key = keys[0]
        element_keys = tuple(int(item) if isinstance(item, numpy.integer) else item for item in keys[1:])
        if isinstance(unit_key, (int, numpy.integer)) and not isinstance(unit_key, bool):
            unit_ids = numpy.array([self._results._check_unit(int(unit_key))])
            if selection := self._select_elements(element_keys):
                return self._read_rows(unit_ids, selection)[0]
            rows = self._read_rows(unit_ids)
            # With an array among the keys, the integer affects the order of the axes.
            return rows[0][element_keys] if element_keys and rows.ndim == 1 else rows[(0, *element_keys)]
        unit_ids = self._select_unit_ids(unit_key)
        if isinstance(unit_key, slice) and (selection := self._select_elements(element_keys, True)):
            return self._read_rows(unit_ids, selection)
        if not are_basic_keys(element_keys):
            rows_key = unit_key if unit_key is None else numpy.arange(unit_ids.size).reshape(unit_ids.shape)
            return self._read_rows(unit_ids.ravel())[
                (slice(None) if isinstance(unit_key, slice) else rows_key, *element_keys)
            ]
        values = self._read_selection(unit_ids.ravel(), element_keys)
        return values.reshape(unit_ids.shape + values.shape[1:])

    def _select_unit_ids(self, key: Any) -> numpy.ndarray:
        import numpy

        if isinstance(key, slice):
            return numpy.arange(*key.indices(len(self)))
        indices = numpy.asarray(key)
        if indices.dtype == bool and indices.shape == (len(self),):
            return numpy.flatnonzero(indices)
        if indices.size and (
            indices.dtype.kind not in "iu" or indices.min() < -len(self) or indices.max() >= len(self)
        ):
            raise IndexError(f"the first index must be a slice, a mask or unit ids below {len(self)}")
        return indices.astype("i8") % max(len(self), 1)

    def _get_block_length(self) -> int:
        return 256 if self.dtype == object else count_block_rows(self.dtype, self.shape)

    def _read_selection(self, unit_ids: numpy.ndarray, element_keys: tuple[Any, ...]) -> numpy.ndarray:
        import numpy

        if all(item is Ellipsis or item == slice(None) for item in element_keys):
            return self._read_rows(unit_ids)[(slice(None), *element_keys)]
        if selection := self._select_elements(element_keys):
            return self._read_rows(unit_ids, selection)
        step = self._get_block_length()
        blocks = [
            self._read_rows(unit_ids[first : first + step])[(slice(None), *element_keys)].copy()
            for first in range(0, max(len(unit_ids), 1), step)
        ]
        return (numpy.ma if any(map(numpy.ma.isMaskedArray, blocks)) else numpy).concatenate(blocks)

    def _select_elements(self, keys: tuple[Any, ...], allows_arrays: bool = False) -> ElementSelection | None:
        """Returns None if whole arrays have to be read, or are faster to read."""
        if not keys or self.dtype == object or self._time_types or self._is_complex:
            return None
        # NumPy puts the axes of index arrays first if a slice separates them.
        is_indexed = not any(item is None or item is Ellipsis or isinstance(item, slice) for item in keys)
        if not are_basic_keys(keys) and not (allows_arrays and is_indexed):
            return None
        return select_elements(self._unit_shape, lambda array: array[keys])

    def _read_rows(self, unit_ids: numpy.ndarray, selection: ElementSelection | None = None) -> numpy.ndarray:
        import numpy

        is_saved = self._results._saved_units.find_members(unit_ids)
        if (self._results._get_statuses(unit_ids[~is_saved]) == "").any():
            self._results._warn_of_missing_units()
        if len(self._member_units) > 1:
            examples = [f"unit {first} has {units!r}" for units, first in self._member_units.items()][:2]
            warn_of_results([f"the members differ in the units of {self.name}: {', and '.join(examples)}"])
        saved_ids, row_indices = unit_ids[is_saved].astype("u8"), None
        if not (saved_ids[1:] > saved_ids[:-1]).all():
            saved_ids, row_indices = numpy.unique(saved_ids, return_inverse=True)
        reader, variable_index = self._results._reader, self._description["index"]
        if self.dtype == object:
            rows = numpy.empty((len(saved_ids), *self.shape[1:]), object)
            for index, parts in enumerate(reader.read_parts(variable_index, saved_ids.tolist())):
                rows[index] = self._decode_parts(parts)
        elif selection:
            rows = numpy.empty((len(saved_ids), selection.read_count), self._description["dtype"])
            reader.read_numbers(variable_index, saved_ids, rows, selection.boundaries)
            rows = self._convert_numbers(rows[:, selection.indices])
        else:
            rows = numpy.empty((len(saved_ids), *self._description["shape"]), self._description["dtype"])
            reader.read_numbers(variable_index, saved_ids, rows)
            rows = self._convert_numbers(rows).reshape(len(saved_ids), *self._unit_shape)
        for dtype_name, units in self._time_types.items():
            for index in numpy.flatnonzero(units.find_members(saved_ids.astype("i8"))):
                rows[index] = self._convert_times(rows[index], dtype_name, saved_ids[index])
        rows = rows if row_indices is None else rows[row_indices]
        if is_saved.all():
            return rows
        shape = (len(unit_ids), *rows.shape[1:])
        if self.dtype.kind in "fcOMm" and not numpy.ma.isMaskedArray(rows):
            all_rows = numpy.full(shape, numpy.nan if self.dtype.kind in "fc" else None, self.dtype)
        else:
            all_rows = numpy.ma.masked_all(shape, self.dtype)
        all_rows[is_saved] = rows
        return all_rows

    def _convert_times(self, values: Any, dtype_name: str, unit_id: int) -> Any:
        """`values` have the field's dtype, but their integers are those of `dtype_name`."""
        field_dtype = self._attributes.get("python_dtype", "")
        if dtype_name == field_dtype or not getattr(values, "size", 1):
            return values
        if dtype_name.partition("[")[0] != field_dtype.partition("[")[0]:
            raise Error(
                f"{self.name} has {dtype_name or 'other values'} in unit {unit_id}, and {field_dtype} in "
                "others; return one kind of label in all units"
            )
        return values.view(dtype_name).astype(field_dtype)

    def _convert_numbers(self, values: numpy.ndarray) -> numpy.ndarray:
        """Marks the missing values, and restores the booleans, times and complex numbers."""
        import numpy

        if self._description["is_boolean"]:
            return values != 0
        if time_dtype := self._attributes.get("python_dtype"):
            return values.view(time_dtype)
        if fill_bytes := bytes(self._description["fill_value"]):
            fill_value = numpy.frombuffer(fill_bytes, values.dtype)[0]
            if values.dtype.kind != "f":
                return numpy.ma.masked_equal(values, fill_value)
            if "python_masked" in self._attributes:
                is_missing = numpy.isnan(values) if numpy.isnan(fill_value) else values == fill_value
                return numpy.ma.array(values, mask=is_missing)
            if not numpy.isnan(fill_value):
                values[values == fill_value] = numpy.nan
        return values.view(f"c{2 * values.itemsize}") if self._is_complex else values

    def _decode_parts(self, parts: list[memoryview]) -> Any:
        if self._kind == "bytes":
            return bytes(parts[0])
        if self._kind == "number":
            import numpy

            values = numpy.frombuffer(parts[0], self._description["dtype"])
            return self._convert_numbers(values).reshape(-1, *self._unit_shape)
        texts = [str(part, "utf-8", "surrogateescape") for part in parts]
        items: list[Any] = texts
        if self._kind != "text":
            items = [decimal.Decimal("nan" if "(" in text else text) for text in texts]
        if self._is_scalar:
            return items[0]
        import numpy

        return numpy.array(items, object).reshape((-1,) * self._is_ragged + self._unit_shape)

    def _read_without_numpy(self, key: int | slice) -> Any:
        """Returns a scalar, or a list of them."""
        if self._is_complex or not (self._is_scalar or self._kind == "bytes"):
            raise ImportError(f"the field {self.name} needs NumPy")
        results, description = self._results, self._description
        unit_ids = (
            range(len(self))[key] if isinstance(key, slice) else [results._check_unit(operator.index(key))]
        )
        saved_ids = sorted(unit_id for unit_id in unit_ids if unit_id in results._saved_units)
        type_code: Any = "?" if description["is_boolean"] else ARRAY_TYPE_CODES.get(description["dtype"])
        unit_parts = results._reader.read_parts(description["index"], saved_ids)
        values = {
            unit_id: parts[0].cast(type_code)[0] if self._kind == "number" else self._decode_parts(parts)
            for unit_id, parts in zip(saved_ids, unit_parts, strict=True)
        }
        if fill_bytes := bytes(description["fill_value"]):
            fill_value = memoryview(fill_bytes).cast(type_code)[0]
            missing_value = math.nan if isinstance(fill_value, float) else None
            values = {key: missing_value if value == fill_value else value for key, value in values.items()}
        return list(map(values.get, unit_ids)) if isinstance(key, slice) else values[unit_ids[0]]


class Table(Mapping[str, Any]):
    """The columns of a run's table, by name. Each is a NumPy array with one row for each unit."""

    def __init__(self, reader: Reader, names: list[str], row_count: int) -> None:
        self._reader = reader
        self._indices = {name: index for index, name in enumerate(names)}
        self._row_count = row_count

    def __getitem__(self, name: str) -> Any:
        schema, data = self._reader.send_request("read_column", column=self._indices[name])
        return decode_column(parse_schema(schema), data, self._row_count)

    def __iter__(self) -> Iterator[str]:
        return iter(self._indices)

    def __len__(self) -> int:
        return len(self._indices)


class Results(Mapping[str, Field]):
    """The fields of the results that were saved when this object was made."""

    def __init__(self, output_directory: str | os.PathLike[str], stage: str | None = None) -> None:
        self.output_directory = Path(output_directory).expanduser().absolute()
        self.stage = stage
        self._reader = Reader(self.output_directory, (stage or "").encode())
        self._description = self._reader.send_request("describe_run")[0]
        self._table_index = read_table_index(self.output_directory)
        self._saved_units = UnitRanges(self._description["saved_units"])
        self._failed_units = UnitRanges(self._description["failed_units"])
        # Only a stage has these. A provisional unit is also among the saved or the skipped ones.
        self._stage_units = {
            status: UnitRanges(self._description[f"{status}_units"])
            for status in ("skipped", "blocked", "provisional")
        }
        self.unit_count: int = self._description["unit_count"]
        self.saved_count = len(self._saved_units)
        self.failed_count = len(self._failed_units)
        self.table = Table(self._reader, self._description["columns"], self.unit_count)
        metacomm_path = str(PREFIX / "bin" / "metacomm")
        stored_fields = self._reader.send_request("describe_stored_fields", metacomm_path=metacomm_path)[0]
        self._stored_field_names = [field["name"] for field in stored_fields]
        fields = self._description["fields"] + stored_fields
        self._fields = {field["name"]: Field(self, field) for field in fields}
        self.is_complete: bool = self._description["is_complete"]
        warn_of_results(self._description["result_warnings"])

    def __getitem__(self, name: str) -> Field:
        if name not in self._fields:
            raise KeyError(f"the results have no field {name!r}; they have {', '.join(self._fields)}")
        return self._fields[name]

    def __iter__(self) -> Iterator[str]:
        return iter(self._fields)

    def __len__(self) -> int:
        return len(self._fields)

    def __repr__(self) -> str:
        counts = f"{self.saved_count} of {self.unit_count} saved, {self.failed_count} failed"
        return f"<metacomm.Results of {self.output_directory}: {counts}; fields {', '.join(self)}>"

    def __reduce__(self) -> tuple[Any, ...]:
        """A copy in another process, such as a Dask worker, opens the directory again."""
        return Results, (self.output_directory, self.stage), {"run_id": self._description["run_id"]}

    def __setstate__(self, state: dict[str, int]) -> None:
        if state["run_id"] != self._description["run_id"]:
            raise Error(f"{self.output_directory} now has another run than these results are from")

    @functools.cached_property
    def _dataset_description(self) -> dict[str, Any]:
        self._warn_of_missing_units()
        return self._reader.send_request("describe_dataset")[0]

    def _warn_of_missing_units(self) -> None:
        if message := self._description["missing_unit_warning"]:
            warn_of_results([message])

    @property
    def saved_units(self) -> numpy.ndarray:
        """The ids of the units with a result, in ascending order."""
        return self._saved_units.to_array()

    @property
    def skipped_units(self) -> numpy.ndarray:
        """The rows of a stage that its conditions or its selection leave out."""
        return self._stage_units["skipped"].to_array()

    @property
    def blocked_units(self) -> numpy.ndarray:
        """The rows of a stage that a failure in an earlier stage keeps from running."""
        return self._stage_units["blocked"].to_array()

    @functools.cached_property
    def failures(self) -> dict[int, str]:
        """The message of each failed unit."""
        return dict(self._reader.send_request("read_failures")[0])

    def _list_ended_units(self) -> numpy.ndarray:
        import numpy

        parts = [self.saved_units, self._failed_units.to_array(), self.skipped_units, self.blocked_units]
        return numpy.unique(numpy.concatenate(parts))

    def _get_statuses(self, unit_ids: numpy.ndarray) -> numpy.ndarray:
        """Returns an empty string for a unit that has not ended."""
        import numpy

        statuses = numpy.full(len(unit_ids), "", object)
        for status, units in {
            "saved": self._saved_units,
            "failed": self._failed_units,
            **self._stage_units,
        }.items():
            statuses[units.find_members(unit_ids)] = status
        return statuses

    def _check_unit(self, unit_id: int) -> int:
        """Returns the non-negative id of a saved unit."""
        if not -self.unit_count <= unit_id < self.unit_count:
            raise IndexError(f"unit {unit_id} is out of range for {self.unit_count} units")
        unit_id %= self.unit_count
        if unit_id in self._failed_units:
            message = self.failures[unit_id]
            raise UnitsFailedError(f"unit {unit_id} has failed: {message}", {unit_id: message}, self)
        for status in ("skipped", "blocked"):
            if unit_id in self._stage_units[status]:
                raise Error(f"unit {unit_id} is {status}, and has no result")
        if unit_id not in self._saved_units:
            raise Error(f"unit {unit_id} has no result yet")
        return unit_id

    def summarize(
        self,
        field: str,
        *,
        quantiles: Sequence[float] = (),
        exceedance: Sequence[float] = (),
        unit_ids: Sequence[int] | None = None,
        by_position: bool = False,
        missing_as: float | str | None = None,
        weight: str | None = None,
        return_periods: Sequence[float] = (),
        statistics: Sequence[str] = ("count", "sum", "mean", "standard_deviation", "minimum", "maximum"),
        largest: Sequence[int] = (),
        maximum_by: str | None = None,
    ) -> dict[str, numpy.ndarray]:
        """Returns the statistics of `metacomm summarize` for each element of `field`, over the saved units.

        The keys are those of `statistics`, quantile (for each of `quantiles`, in percent), exceedance and
        exceedance_count (the share and number of the values above each threshold in `exceedance`), and
        largest for the ranks in `largest`. The column `weight` adds exceedance_weight, and return_level for
        `return_periods`. With the column `maximum_by`, each group's maximum replaces its members.

        Members whose units or coordinates differ are refused, unless `by_position` is true. So is an element
        that is missing in only some members, unless `missing_as` is a number for it, or "omit".
        """
        import numpy

        ids = array.array("Q", () if unit_ids is None else self[field]._select_unit_ids(unit_ids).tolist())
        if len(set(ids)) < len(ids):
            raise ValueError("unit_ids has an id more than once; expected distinct ids")
        directory = self.output_directory.parent
        reply, data = self._reader.send_request(
            "summarize",
            [bytes(ids)],
            field=field,
            percentiles=list(map(float, quantiles)),
            thresholds=list(map(float, exceedance)),
            has_unit_ids=unit_ids is not None,
            by_position=bool(by_position),
            missing_as="" if missing_as is None else str(missing_as),
            weight=weight or "",
            statistics=list(statistics),
            ranks=list(map(operator.index, largest)),
            maximum_by=maximum_by or "",
            return_periods=list(map(float, return_periods)),
            temporary_directory=str(directory) if os.access(directory, os.W_OK) else tempfile.gettempdir(),
        )
        warn_of_results(reply["warnings"])
        summary, offset = {}, 0
        for name, dtype, shape in reply["statistics"]:
            summary[name] = numpy.frombuffer(data, dtype, math.prod(shape), offset).reshape(shape)
            offset += summary[name].nbytes
        return summary

    def to_xarray(self, **options: Any) -> xarray.Dataset:
        """Returns the dataset of a NetCDF export, without writing one. Values are read on demand.

        `options`, such as `chunks`, are those of `xarray.open_dataset`.
        """
        import xarray

        return xarray.open_dataset(self, engine="metacomm", **options)  # type: ignore[arg-type]

    def to_pandas(self, fields: Sequence[str] | None = None) -> pandas.DataFrame:
        """Returns a row for each unit with an outcome: its status, its table row, its fields and its error.

        The default `fields` are those with one value for each unit. An array field has an array in each cell.
        The index is that of the DataFrame that metacomm.map was given, or else the unit ids.
        """
        import numpy
        import pandas

        self._warn_of_missing_units()
        unit_ids = self._list_ended_units()
        status = self._get_statuses(unit_ids)
        labels = decode_table_index(self._table_index) if self._table_index else None
        index = pandas.Index(unit_ids, name="unit_id") if labels is None else labels[unit_ids]
        columns: dict[str, Any] = {"status": status} | ({} if labels is None else {"unit_id": unit_ids})

        def add_column(name: str, prefix: str, values: Any) -> None:
            while name in columns or name == "error":
                name = prefix + name
            if values.ndim > 1:
                values = list(values)
            elif numpy.ma.isMaskedArray(values) and values.dtype.kind == "f":
                values = values.filled(numpy.nan)
            elif numpy.ma.isMaskedArray(values):
                array_type = (
                    pandas.arrays.BooleanArray if values.dtype == bool else pandas.arrays.IntegerArray
                )
                values = array_type(values.filled(0), numpy.ma.getmaskarray(values))
            columns[name] = values

        for name, column in self.table.items():
            add_column(name, "parameter.", column[unit_ids])
        for name in [name for name in self if self[name]._is_scalar] if fields is None else fields:
            add_column(name, "result.", self[name][unit_ids])
        if self.failed_count:
            columns["error"] = [
                self.failures.get(unit_id, "").partition("\n")[0] for unit_id in unit_ids.tolist()
            ]
        return pandas.DataFrame(columns, index=index)
