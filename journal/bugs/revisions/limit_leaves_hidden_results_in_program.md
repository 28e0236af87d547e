# Limit leaves hidden results in program

Class: wrong answer. Found by: a trial (core).
Test: `tests/cases/bugs/revisions/limit_leaves_hidden_results_in_program.sh`.

## Symptom

A program sums its results in handle_result, and prints the count and the sum at its end. Once 150 of 2000 units are
saved, the user decides on a design of 128 members with `metacomm limit`. There is no fault.

Expected: the program's summary has the 128 units that the export has, as it has when the master restarts or `run` is
repeated.

Observed: status 0, and the summary has every unit that was saved before the limit. Repeating `run` prints another
summary.

## Cause

MasterCore::ApplySteering restarts the master when a limit restores units, but not when it withdraws units that
handle_result has already got. OutcomeQueue omits those only in a later master.

## Fix

A limit that hides an outcome restarts a master with handle_result, which then replays only the others.

## Cost

One restart of the master.
