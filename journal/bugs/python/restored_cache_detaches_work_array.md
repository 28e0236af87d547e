# Restored cache detaches work array

Class: wrong answer. Found by: a trial (Python and MPI fixes).
Test: `tests/cases/bugs/python/restored_cache_detaches_work_array.sh`.

## Symptom

A unit holds an array of a global dict that a lambda in its checkpoint also reads. After a kill, its total is 528 or 620
instead of 840.

## Cause

Since cff92059, `load_checkpoint` replaced the dict's items with copies, which detached earlier references.

## Fix

That part of cff92059 is undone: the unit starts again.

## Cost

python/memo_dictionary_discards_checkpoint is open again.
