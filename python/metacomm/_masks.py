"""Converts values that may have a mask to plain arrays."""

from typing import Any

from .errors import Error


def convert_to_array(values: Any, dtype: Any, field_name: str, remedy: str) -> Any:
    """A masked float becomes NaN. `remedy` tells how to get the masked array of any other type."""
    import numpy

    if numpy.ma.isMaskedArray(values) and values.dtype.kind == "f":
        values = values.filled(numpy.nan)
    if numpy.ma.is_masked(values):
        raise Error(f"the integer field {field_name} has missing values; {remedy} for a masked array")
    return numpy.asarray(values, dtype)
