# Refused resume leaves false warning

Class: other. Found by: a trial (recovery).
Test: `tests/cases/bugs/files/refused_resume_leaves_false_warning.sh`.

## Symptom

A resume with another variable is refused, and saves nothing. The corrected run, and every later `export` and `verify`, warn
that it does not reproduce a saved result.

## Cause

`AssessCompleteness` listed the message of every failed context.

## Fix

It omits that of a failed resume without saved results.

## Cost

None.
