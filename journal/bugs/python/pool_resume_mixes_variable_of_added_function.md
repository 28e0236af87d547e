# Pool resume mixes variable of added function

Class: wrong answer. Found by: work on the code.
Test: `tests/cases/bugs/python/pool_resume_mixes_variable_of_added_function.sh`.

## Symptom

The second start of a script adds a function, and has another value of its variable. The third start has the first value again, and
the function's results mix both.

## Cause

The site's record kept the first value, with which the function had never run.

## Fix

At each launch of a Pool, the record takes the current values of the variables that no logged function names.

## Cost

None.
