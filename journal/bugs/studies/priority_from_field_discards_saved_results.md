# Priority from a field discards saved results

Class: lost data. Found by: a tester of release 0.5.0.
Test: `tests/cases/bugs/studies/priority_from_field_discards_saved_results.sh`.

## Symptom

Adding `priority = "{runoff.peak}"` repeated the whole stage, without an option or a message.

## Cause

The hash of a row covered every referenced field, also one that only a resource names.

## Fix

It covers only the fields that the member receives. A member that has an outcome does not wait for the fields of its resources.

## Cost

A result of release 0.5.0 that has hashed such a field is valid only while a resource still names it. After that, the run is refused until `--accept-changes`.
