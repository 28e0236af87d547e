"""Values of pandas and xarray, which pair elements by their labels. An array pairs them by position."""

import dataclasses
import sys
from typing import Any


@dataclasses.dataclass
class AttributedNumber:
    """An element of a Series or DataArray, with the `attrs` of that."""

    value: Any
    attrs: dict[Any, Any]


def get_attributes(value: Any) -> dict[Any, Any]:
    """Only the `attrs` of a DataArray follow CF. Of those of pandas, only the descriptions count."""
    attributes = getattr(value, "attrs", {})
    if type(value).__name__ == "DataArray":
        return attributes
    return {key: attributes[key] for key in ("units", "long_name", "standard_name") if key in attributes}


def list_axes(value: Any) -> list[Any]:
    """Returns the labels of each dimension. A dimension without a coordinate has its positions."""
    return [value.get_index(name) for name in value.dims] if hasattr(value, "get_index") else value.axes


def have_same_labels(left: Any, right: Any, dimension_count: int | None) -> bool:
    are_data_arrays = all(type(value).__name__ == "DataArray" for value in (left, right))
    if (
        are_data_arrays
        and dimension_count is None
        and left.dims != right.dims
        and set(left.dims) == set(right.dims)
    ):
        return False
    return all(
        first.equals(second)
        for first, second in zip(list_axes(left)[:dimension_count], list_axes(right), strict=False)
    )


def check_same_labels(values: dict[str, Any], dimension_count: int | None = None) -> None:
    """Raises TypeError if two Series, DataFrames or DataArrays differ in labels.

    `values` is by description. `dimension_count` limits the comparison to the first dimensions.
    """
    if (pandas := sys.modules.get("pandas")) is None:
        return
    labelled = [
        (description, value)
        for description, value in values.items()
        if isinstance(value, (pandas.Series, pandas.DataFrame))
        or (type(value).__name__ == "DataArray" and value.indexes)
    ]
    for description, value in labelled[1:]:
        first_description, first_value = labelled[0]
        if not have_same_labels(first_value, value, dimension_count):
            raise TypeError(
                f"{first_description} and {description} have different labels; align them in one DataFrame, "
                "or pair them by position with to_numpy()"
            )


def split_by_label(value: Any) -> dict[str, Any]:
    """Returns the elements of a Series, or the columns of a DataFrame."""
    labels = [str(label) for label in value.axes[-1]]
    if len(set(labels)) < len(labels):
        raise TypeError(
            f"the {type(value).__name__} has a repeated label; make them unique, or use to_numpy()"
        )
    # The method items of a Series would turn float32 into float.
    parts = value.array if value.ndim == 1 else [column for _, column in value.items()]
    return dict(zip(labels, parts, strict=True))


def convert_labelled_values(value: Any, keeps_attributes: bool) -> Any:
    """Turns labels into field names, except ascending numbers or times, which are coordinates."""
    if isinstance(value, dict):
        return {name: convert_labelled_values(part, keeps_attributes) for name, part in value.items()}
    if type(value) is tuple:
        return tuple(convert_labelled_values(part, keeps_attributes) for part in value)
    series = value.to_series() if type(value).__name__ == "DataArray" and value.ndim == 1 else value
    pandas = sys.modules["pandas"]
    if isinstance(value, pandas.DataFrame) or (
        isinstance(series, pandas.Series)
        and (series.index.inferred_type == "string" or not series.index.is_monotonic_increasing)
    ):
        parts = split_by_label(series)
        if keeps_attributes and value.attrs and series.ndim == 1:
            number_type = sys.modules["numpy"].number
            parts = {
                label: AttributedNumber(part, get_attributes(value))
                if isinstance(part, number_type)
                else part
                for label, part in parts.items()
            }
        return convert_labelled_values(parts, keeps_attributes)
    return value
