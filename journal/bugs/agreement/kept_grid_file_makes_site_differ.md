# Kept grid file makes site differ

Class: false refusal. Found by: a trial (real study).
Test: `tests/cases/bugs/agreement/kept_grid_file_makes_site_differ.sh`.

## Symptom

Through rounding, one cell at the edge of the flood is 0.001 m deep at one site, and dry (-9999) at the other. The
depths agree within result_tolerance. But a later stage reads the grid, so its file is kept beside its numbers, and the
check compares that file as text, with -9999 as a number. The site "does not reproduce a saved result" in the internal
field metacomm_file_depth, and the study ends with status 2.

## Cause

The file that is kept beside an array was sampled as a text.

## Fix

No sample has that field.

## Cost

None.
