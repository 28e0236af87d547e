# Pool resume accepts changed variable of later function

Class: wrong answer. Found by: developer.
Test: `tests/cases/bugs/python/pool_resume_accepts_changed_variable_of_later_function.sh`.

## Symptom

A Pool's units have side effects. The script is resumed with another value of a variable that its first function does not name, but
a later one reads. The results mix both values, with status 0.

## Cause

The master scans only the first function for names, and restores no value for a Pool.

## Fix

Open: each function would have to be scanned at its call, against the record of the launch that saved the earlier results.

To avoid it: pass settings as arguments.

## Cost

None.
