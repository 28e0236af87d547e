# Rewritten linked output keeps old rows

Class: wrong answer. Found by: a trial (everyday use).
Test: `tests/cases/bugs/tables/rewritten_linked_output_keeps_old_rows.sh`.

## Symptom

A model appends to an old output to which a link leads, and `sed -i` then rewrites it. The old rows are saved.

## Cause

The check for appends compared only the final inode and contents.

## Fix

The observer reports whether the first write appended: by `O_APPEND`, or by its offset. The contents decide only where
that is unknown, as without the observer.

## Cost

A thread stops at each call between opening such a file and its first write, within the limit of 2,000 stops.
