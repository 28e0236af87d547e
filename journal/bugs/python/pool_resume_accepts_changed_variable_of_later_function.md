# Pool resume accepts changed variable of later function

Class: wrong answer. Found by: work on the code.
Test: `tests/cases/bugs/python/pool_resume_accepts_changed_variable_of_later_function.sh`.

## Symptom

A Pool's units have side effects. The script is resumed with another value of a variable that its first function does not name, but
a later one reads. The results mix both values, with status 0.

## Cause

The master scans only the first function for names, and restores no value for a Pool.

## Fix

The master scans every function that earlier masters have logged. A site's record takes the current values of all other variables at
each launch, so it is right for a function that this launch adds (`pool_resume_mixes_variable_of_added_function.sh`).

Two workers of one site that were admitted before a function was added, and differ in its variable, are compared only by a unit.

## Cost

A master that finds a differing variable reads the logged calls once.
