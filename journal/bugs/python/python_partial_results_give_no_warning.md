# Python partial results give no warning

Class: other. Found by: a trial (clients and connectors).
Test: `tests/cases/bugs/python/python_partial_results_give_no_warning.sh`.

## Symptom

A table run is cancelled when its 4 short members are saved, and its 4 long members, the large floods, have not ended. A
script computes numpy.nanmean(metacomm.open("out")["peak"][:]).

Expected: a ResultsWarning, as to_pandas() and to_xarray() give.

Observed: none, from open or from the indexing. The mean is that of the small floods.

## Cause

In python/metacomm/results.py, only to_pandas and _dataset_description call _warn_of_missing_units. Results.__init__ and
Field._read_rows do not.

## Fix

Indexing a field warns if a selected unit has no outcome.

## Cost

None.
