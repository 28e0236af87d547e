# Scalar data array loses its coordinates

Class: wrong answer. Found by: an independent tester.
Test: `tests/cases/bugs/python/scalar_data_array_loses_its_coordinates.sh`.

## Symptom

A function of metacomm.map returns flow.sel(time=flow.idxmax()): the peak, with its time as a coordinate. The time is in the
log, but metacomm.open, to_xarray and the NetCDF export all lack it, without a message.

## Cause

ResultLayout::ListCoordinates (src/export/result_layout.cc) returns nothing for a variable without attributes, and a scalar
has no attribute "dimensions".

## Fix

ListCoordinates uses an index of the coordinates. A summary does not compare the coordinates of a scalar, which has no
elements to pair.

## Cost

None.
