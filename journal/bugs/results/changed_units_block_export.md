# Changed units block export

Class: other. Found by: a trial (clients and connectors).
Test: `tests/cases/bugs/results/changed_units_block_export.sh`.

## Symptom

A C program is corrected to spell a field's units "m3 s-1" in place of "m3/s". Two of its four units are computed again,
with --accept-changes. The values do not change.

Expected: the resume is refused, or the export has all four results.

Observed: the resume has status 0, and `verify` finds four intact results. Then CSV and NetCDF export, `summarize` and
`metacomm.open(...)["flow"][:]` all fail: "a result has the type ..., whose fields differ from the job's result type". A
site whose build has the other spelling has the same effect.

## Cause

The master and the workers compare types with HaveSameSignature (datatype/type.cc), which ignores units. RunResults
(export/run_results.cc) keeps a layout only if HaveSameStructure of ensemble/master/result_type_selector.cc accepts it,
which compares units. GetLayout then throws for the earlier results.

## Fix

Readers accept a result type that differs from the job's only in its annotations. The NetCDF export has the units of
each member, and `summarize` refuses a mixture.

## Cost

None.
