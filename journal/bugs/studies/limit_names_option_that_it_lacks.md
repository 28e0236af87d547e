# Limit names option that it lacks

Class: other promise. Found by: the review of release 0.5.0.
Test: `tests/cases/bugs/studies/limit_names_option_that_it_lacks.sh`.

## Symptom

`limit` on a study advised `--stage`, which it lacks.

## Cause

The message was that of a reader.

## Fix

It says that a study can have no limit.

## Cost

None.
