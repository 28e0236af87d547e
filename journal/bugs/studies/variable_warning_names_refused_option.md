# A warning names an option that a study refuses

Class: other. Found by: a tester of release 0.5.0.
Test: `tests/cases/bugs/studies/variable_warning_names_refused_option.sh`.

## Symptom

The warning about kept variables advised `--accept-changes`, which ended with status 2.

## Cause

The text was that of a table run.

## Fix

In a study, it names `--recompute`.

## Cost

None known.
