"""Values of pandas and xarray, which pair elements by their labels. An array pairs them by position."""

import sys
from typing import Any


def check_same_labels(values: dict[str, Any]) -> None:
    """Raises TypeError if two Series or DataFrames differ in labels. `values` is by description."""
    if (pandas := sys.modules.get("pandas")) is None:
        return
    labelled = [item for item in values.items() if isinstance(item[1], (pandas.Series, pandas.DataFrame))]
    for description, value in labelled[1:]:
        first_description, first_value = labelled[0]
        if not all(left.equals(right) for left, right in zip(first_value.axes, value.axes, strict=False)):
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


def convert_labelled_values(value: Any) -> Any:
    """Turns labels into field names, except ascending numbers or times, which are coordinates."""
    if isinstance(value, dict):
        return {name: convert_labelled_values(part) for name, part in value.items()}
    if type(value) is tuple:
        return tuple(map(convert_labelled_values, value))
    series = value.to_series() if type(value).__name__ == "DataArray" and value.ndim == 1 else value
    pandas = sys.modules["pandas"]
    if isinstance(value, pandas.DataFrame) or (
        isinstance(series, pandas.Series)
        and (series.index.inferred_type == "string" or not series.index.is_monotonic_increasing)
    ):
        return convert_labelled_values(split_by_label(series))
    return value
