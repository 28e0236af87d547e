"""Keeps what one unit does to a shared input from reaching the next unit of its worker."""

import copy
import functools
import sys
from collections.abc import Callable
from typing import Any

from ._adapters import get_type_name


def has_copy_on_write() -> bool:
    pandas = sys.modules["pandas"]
    return int(pandas.__version__.partition(".")[0]) >= 3 or pandas.options.mode.copy_on_write is True


def make_copier(value: Any) -> Callable[[], Any] | None:
    """Returns a function that gives a unit its own `value`, or None if no unit can change that.

    `value` has been decoded. Its arrays become read-only, and are not copied.
    """
    type_name = get_type_name(value)
    if type_name in ("pandas.Series", "pandas.DataFrame"):
        return functools.partial(value.copy, deep=not has_copy_on_write())
    if type_name == "xarray.DataArray":
        for variable in (value.variable, *value.coords.variables.values()):
            make_copier(variable.data)
        return functools.partial(value.copy, deep=False)
    if type_name == "numpy.MaskedArray":
        return value.copy if value.ndim == 0 else functools.partial(copy_mask, value)
    if type_name == "numpy.ndarray":
        value.flags.writeable = False
        return None
    if not isinstance(value, (dict, list, tuple)):
        return None
    items = value.items() if isinstance(value, dict) else enumerate(value)
    copiers = {key: copier for key, item in items if (copier := make_copier(item))}
    if isinstance(value, tuple) and not copiers:
        return None

    def copy_container() -> Any:
        container: Any = list(value) if isinstance(value, tuple) else copy.copy(value)
        for key, copier in copiers.items():
            container[key] = copier()
        return tuple(container) if isinstance(value, tuple) else container

    return copy_container


def copy_mask(array: Any) -> Any:
    """Returns a masked array that has its own mask, and the read-only data of `array`."""
    result = array.view().unshare_mask()
    result.flags.writeable = False
    return result
