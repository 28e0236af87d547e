# Stale output with handle_result is saved

Class: wrong answer. Found by: work on the code (members).
Test: `tests/cases/bugs/files/stale_output_with_handle_result_is_saved.sh`.

## Symptom

The units of a C program with handle_result take turns in one directory. For every fifth, the model stops early without
an error, and leaves the previous unit's out.txt.

Expected: no unit is saved with another unit's value, or the job has a nonzero status.

Observed: status 0, and 4 of 20 results are the previous unit's.

## Cause

The units of a program with `handle_result` or `plan_next_round` may read files that earlier units have written.

## Fix

Only a unit that the program has added can depend on earlier ones. The first `unit_count` units get the rules of
independent units.

An added unit may still read any file of an earlier one: its system calls equal those of a particle filter that takes
over another member's state.

## Cost

None known.
