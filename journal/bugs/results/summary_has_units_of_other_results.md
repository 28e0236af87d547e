# Summary has units of other results

Class: wrong answer. Found by: a trial (file formats).
Test: `tests/cases/bugs/results/summary_has_units_of_other_results.sh`.

## Symptom

Promise: a summary has the units and coordinates of its members; --recompute discards all results.

Expected: the units in a summary or an export are those of the results that it contains.

Observed: after --recompute with a model that writes other units, q_mean has the units of the discarded results, and the
exported q has none. `summarize --units`, which the refusal of mixed units recommends, takes the units of members
outside the selection. A time axis loses its units in the same way.

## Cause

RunResults in src/export/run_results.cc keeps every type of the log if their signatures are equal. SummarizeField takes
the units from the lowest type id, and UniteAttributes compares all types. Confirmed: only one of the two orders of each
pair of units is wrong in the summary.

## Fix

Exports, summaries and the Python reader use only the result types of the selected results
(`RunResults::RestrictLayouts`).

## Cost

One more pass over the selected results if the types in the log differ in their annotations.
