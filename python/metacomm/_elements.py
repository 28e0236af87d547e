"""Turns an index into the ranges of an array's elements that the log's reader has to read."""

from __future__ import annotations

import math
from collections.abc import Callable
from typing import TYPE_CHECKING, Any, NamedTuple

if TYPE_CHECKING:
    import numpy

# A gap of this many elements is faster to read than to skip.
MAX_READ_GAP = 64


class ElementSelection(NamedTuple):
    boundaries: bytes  # The begin and end of each range, as uint64.
    read_count: int  # The number of elements in the ranges.
    indices: numpy.ndarray  # Into those elements. It has the shape of the selected values.


def select_elements(shape: tuple[int, ...], apply_keys: Callable[[Any], Any]) -> ElementSelection | None:
    """`apply_keys` indexes an array of `shape`. Returns None if that selects nothing, or over half of it."""
    import numpy

    size = math.prod(shape)
    if not shape or not 0 < numpy.size(apply_keys(numpy.broadcast_to(False, shape))) <= size // 2:
        return None
    elements = numpy.zeros((), "i8")
    for axis, coordinates in enumerate(numpy.indices(shape, sparse=True)):
        elements = elements * shape[axis] + apply_keys(numpy.broadcast_to(coordinates, shape))
    ordered = numpy.sort(elements, axis=None, kind="stable")
    gaps = numpy.flatnonzero(numpy.diff(ordered) > MAX_READ_GAP)
    begins, ends = ordered[numpy.append(0, gaps + 1)], ordered[numpy.append(gaps, -1)] + 1
    read_ends = numpy.cumsum(ends - begins)
    indices = elements + (read_ends - ends)[numpy.searchsorted(ends, elements, side="right")]
    boundaries = numpy.column_stack([begins, ends]).astype("u8").tobytes()
    return ElementSelection(boundaries, int(read_ends[-1]), numpy.asarray(indices))
