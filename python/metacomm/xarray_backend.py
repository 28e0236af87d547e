"""`xarray.open_dataset(DIRECTORY, engine="metacomm")`: the dataset of a NetCDF export, read on demand."""

from __future__ import annotations

import math
import os
from collections.abc import Iterable
from typing import Any

import numpy
import xarray
from xarray.backends import BackendArray, BackendEntrypoint
from xarray.core import indexing

from ._elements import select_elements
from .errors import warn_of_results
from .results import Results, count_block_rows

# NetCDF's default fill values, with which the export pads integers that have no missing value of their own.
FILL_VALUES: dict[str, Any] = {"int8": -127, "int16": -32767, "int32": -(2**31) + 1, "int64": -(2**63) + 2}
FILL_VALUES |= {"uint8": 255, "uint16": 65535, "uint32": 2**32 - 1, "uint64": 2**64 - 2, "object": ""}


def parse_values(values: Any) -> Any:
    if isinstance(values, str):
        return values
    dtype, items = values
    return numpy.array(items, object) if dtype == "object" else numpy.frombuffer(bytes(items), dtype)


def parse_attributes(attributes: dict[str, Any]) -> dict[str, Any]:
    values = {name: parse_values(value) for name, value in attributes.items() if name != "_Encoding"}
    return {
        name: value if isinstance(value, str) or len(value) > 1 else value[0]
        for name, value in values.items()
    }


def expand_descending_slice(key: Any, length: int) -> Any:
    """xarray 2023.1 shifts the indices of a slice whose step is below -1."""
    if not isinstance(key, slice) or (key.step or 1) >= -1:
        return key
    indices = numpy.arange(*key.indices(length))
    return indices if indices.size else slice(0)


class UnitArray(BackendArray):
    """A variable whose first dimension is the realization."""

    def __init__(
        self, results: Results, variable: dict[str, Any], unit_ids: numpy.ndarray, shape: tuple[int, ...]
    ) -> None:
        self.results = results
        self.name = variable["name"]
        self.is_sliceable = variable["is_sliceable"]
        self.unit_ids = unit_ids
        self.shape = shape
        self.dtype = numpy.dtype(variable["dtype"])
        default_fill_value = FILL_VALUES.get(self.dtype.name, numpy.nan)
        self.fill_value = parse_attributes(variable["attributes"]).get("_FillValue", default_fill_value)

    @property
    def variable_index(self) -> int:
        variables = self.results._dataset_description["variables"]
        return next(variable["index"] for variable in variables if variable["name"] == self.name)

    def __getitem__(self, key: Any) -> Any:
        if not isinstance(key, indexing.VectorizedIndexer):
            key = indexing.OuterIndexer(tuple(map(expand_descending_slice, key.tuple, self.shape)))
        return indexing.explicit_indexing_adapter(
            key, self.shape, indexing.IndexingSupport.OUTER_1VECTOR, self.read_selection
        )

    def __deepcopy__(self, memo: Any) -> UnitArray:
        return self

    def read_rows(self, unit_ids: numpy.ndarray) -> numpy.ndarray:
        rows = numpy.full((len(unit_ids), *self.shape[1:]), self.fill_value, self.dtype)
        if self.dtype != object:
            self.results._reader.read_numbers(self.variable_index, unit_ids, rows)
            return rows
        unit_parts = self.results._reader.read_parts(self.variable_index, unit_ids.tolist())
        for row, parts in zip(rows.reshape(len(rows), math.prod(self.shape[1:])), unit_parts, strict=True):
            row[: len(parts)] = [str(part, "utf-8", "surrogateescape") for part in parts]
        return rows

    def read_selection(self, keys: tuple[Any, ...]) -> numpy.ndarray:
        selected_ids = self.unit_ids[keys[0]]
        unit_ids, row_indices = numpy.unique(selected_ids, return_inverse=True)

        def apply_keys(rows: numpy.ndarray) -> numpy.ndarray:
            # One axis at a time, since NumPy moves an indexed axis that is apart from an integer index.
            for axis in range(len(keys) - 1, 0, -1):
                rows = rows[(slice(None),) * axis + (keys[axis],)]
            return rows

        if self.is_sliceable and (
            selection := select_elements(self.shape[1:], lambda array: apply_keys(array[None])[0])
        ):
            rows = numpy.full((len(unit_ids), selection.read_count), self.fill_value, self.dtype)
            self.results._reader.read_numbers(self.variable_index, unit_ids, rows, selection.boundaries)
            values = rows[:, selection.indices]
        else:
            step = count_block_rows(self.dtype, self.shape)
            first_block = apply_keys(self.read_rows(unit_ids[:step]))
            values = numpy.empty((len(unit_ids), *first_block.shape[1:]), self.dtype)
            values[:step] = first_block
            for first in range(step, len(unit_ids), step):
                values[first : first + step] = apply_keys(self.read_rows(unit_ids[first : first + step]))
        if not numpy.ndim(selected_ids):
            return values[0, ...]
        return values if numpy.array_equal(unit_ids, selected_ids) else values[row_indices]


def build_dataset(results: Results) -> xarray.Dataset:
    """Returns the variables as NetCDF stores them."""
    document = results._dataset_description
    unit_ids = results._list_ended_units()
    variables = {}
    for variable in document["variables"]:
        dimensions = [document["dimensions"][index] for index in variable["dimensions"]]
        names, shape = [name for name, _ in dimensions], tuple(length for _, length in dimensions)
        values: Any
        if names == [variable["name"]] == ["realization"]:
            values = unit_ids
        elif "index" in variable:
            values = indexing.LazilyIndexedArray(UnitArray(results, variable, unit_ids, shape))
        else:
            values = (
                parse_values(variable["values"]) if "values" in variable else numpy.full(shape, "", object)
            )
            values = numpy.reshape(values, shape)
        variables[variable["name"]] = xarray.Variable(names, values, parse_attributes(variable["attributes"]))
    return xarray.Dataset(variables, attrs=parse_attributes(document["attributes"]))


class MetacommBackend(BackendEntrypoint):
    description = "Open the output directory of a metacomm run"

    def open_dataset(  # type: ignore[override]
        self,
        filename_or_obj: Any,
        *,
        drop_variables: str | Iterable[str] | None = None,
        mask_and_scale: bool = True,
        decode_times: bool = True,
        decode_timedelta: bool = False,
        stage: str | None = None,
    ) -> xarray.Dataset:
        results = filename_or_obj if isinstance(filename_or_obj, Results) else Results(filename_or_obj, stage)
        if names := ", ".join(results._stored_field_names):
            warn_of_results([f"the dataset lacks the stored fields {names}; results[NAME] fetches one"])
        dataset = xarray.decode_cf(
            build_dataset(results),
            drop_variables=drop_variables,
            mask_and_scale=mask_and_scale,
            decode_times=decode_times,
            decode_timedelta=decode_timedelta,
        )
        # Unlike CF, xarray lets text or unsorted numbers label a dimension.
        labels = [name for name, part in dataset.coords.items() if part.dims == (f"{name}_index",)]
        return dataset.swap_dims({f"{name}_index": name for name in labels})

    def guess_can_open(self, filename_or_obj: Any) -> bool:
        is_path = isinstance(filename_or_obj, (str, os.PathLike))
        return is_path and os.path.isfile(os.path.join(filename_or_obj, "log", "commit"))
