# Index beyond declared shape skips all rows

Class: wrong answer. Found by: the review of release 0.5.0.
Test: `tests/cases/bugs/studies/index_beyond_declared_shape_skips_all_rows.sh`.

## Symptom

`runoff.flow[24]` of 24 values skipped every row.

## Cause

Only the number of indices was checked.

## Fix

Each is compared with the declared shape.

## Cost

None.
