# Python result structure discards saved results

Class: lost data. Found by: a trial (known bugs).
Test: `tests/cases/bugs/python/python_result_structure_discards_saved_results.sh`.

## Symptom

Unit 0 of `metacomm.map` is slow, and returns one more field than the others.

Expected: a unit that `metacomm export` has shown as saved stays saved.

Observed: the other units are exported as saved, and become failures when unit 0 ends.

## Cause

ensemble/master/result_type_selector.cc saves results before the result type is known, and then discards those of
another structure.

## Fix

The first saved result fixes the structure. The master compares each batch before it logs it, and fails the units of
another structure.

## Cost

If units return different structures, which of them fail depends on their order of completion.
