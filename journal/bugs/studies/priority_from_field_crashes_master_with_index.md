# Priority from a field crashes a master with an index

Class: other. Found by: a tester of release 0.5.0.
Test: `tests/cases/bugs/studies/priority_from_field_crashes_master_with_index.sh`.

## Symptom

After that edit, the master and `export` of a large study died of SIGSEGV.

## Cause

The key of the planner's index lacked the references of resources, so its entries lacked a field that the planner read.

## Fix

The key covers all references.

## Cost

The index is written anew after such an edit.
