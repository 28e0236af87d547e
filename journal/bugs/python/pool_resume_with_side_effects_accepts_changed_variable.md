# Pool resume with side effects accepts changed variable

Class: wrong answer. Found by: work on the code.
Test: `tests/cases/bugs/python/pool_resume_with_side_effects_accepts_changed_variable.sh`.

## Symptom

A Pool's units write reports. The script is resumed with another value of a variable that its function reads. The results mix both
values, with status 0.

## Cause

A Pool recorded no environment, and side effects prevent the repetition of a saved unit.

## Fix

Each site records a Pool's environment too. A change in a variable that the first function names is refused. No value is restored,
since a later call may name the variable and expect the current one.

## Cost

Such a variable must be in `live_variables` if it is meant to change.
