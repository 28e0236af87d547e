# Upgraded pool ignores argument of second function

Class: wrong answer. Found by: tester, Python and MPI fixes.
Test: `tests/cases/bugs/replays/upgraded_pool_ignores_argument_of_second_function.sh`.

## Symptom

Release 0.3.0 began a Pool whose second function parses `sys.argv`. A resume with another argument returns the earlier
results.

## Cause

`ReadLegacyFunction` compares only the arguments of the first call (calls/upgraded_run_ignores_parsed_argument).

## Fix

Open, and not attempted: the functions of later calls would have to be read from the log.

To avoid it: use a new output directory for other arguments.

## Cost

None.
