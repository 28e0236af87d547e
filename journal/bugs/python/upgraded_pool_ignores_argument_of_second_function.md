# Upgraded pool ignores argument of second function

Class: wrong answer. Found by: a trial (Python and MPI fixes).
Test: `tests/cases/bugs/python/upgraded_pool_ignores_argument_of_second_function.sh`.

## Symptom

Release 0.3.0 began a Pool whose second function parses `sys.argv`. A resume with another argument returns the earlier
results.

## Cause

`ReadLegacyFunction` compares only the arguments of the first call (python/upgraded_run_ignores_parsed_argument).

## Fix

`ReadUnitFunction` finds the logged function of the unit that the script repeats, and its arguments are compared.

## Cost

One pass over the log's calls for each function that parses the command line, only in a run of an earlier release.
