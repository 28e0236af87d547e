# Header with gauge number is refused

Class: other. Found by: a trial (scripts).
Test: `tests/cases/bugs/tables/header_with_gauge_number_is_refused.sh`.

## Symptom

Members append to a staged output of a wildcard that has only a header with a gauge's number. All fail. Release 0.3.0
runs them.

## Cause

`IsHeaderOnly` took every word that starts with a digit for a value.

## Fix

It leaves out comments that start with `# `, the lines of `skip`, and the next line if `column` is a name. Other numbers
look like old values, so a longer header needs `skip`.

## Cost

None.
