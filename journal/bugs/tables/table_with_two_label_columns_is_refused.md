# Table with two label columns is refused

Class: other. Found by: a trial (MPI and text outputs).
Test: `tests/cases/bugs/tables/table_with_two_label_columns_is_refused.sh`.

## Symptom

A summary is printed with "%-8s %-8s %8s %8s": two left-aligned labels and two right-aligned numbers. No name or value
has a space, but "Cimarron" and "Velocity" fill their columns. Only the first column may be left-aligned, so the member
fails with "names and values with spaces".

Expected: the flow 12.5, as in 0.3.0.

## Cause

Only the first column could be left-aligned beside right-aligned ones.

## Fix

Any value that starts with a letter may be.

## Cost

None.
