# Declared shape drops position of grid

Class: wrong answer. Found by: an independent tester.
Test: `tests/cases/bugs/tables/declared_shape_drops_position_of_grid.sh`.

## Symptom

A model writes its maximum depth as depth(time=1, y, x), as SFINCS does, and the output declares shape=2x3, as the manual
advises. The coordinates are dropped without a message: the exported GeoTIFF has no position and is upside down, and
`summarize` combines members whose grids are 100 km apart. Every status is 0.

## Cause

ApplyDeclaredShape (src/table/output/array_reader.cc) accepts shapes that differ only in lengths of 1, but then clears the
coordinates, the dimension names and the transform.

## Fix

MatchDimensions keeps the names and coordinates of the dimensions that both shapes have.

## Cost

None.
