# Input audit replaces saved results

Class: lost data. Found by: a trial (known bugs).
Test: `tests/cases/bugs/files/input_audit_replaces_saved_results.sh`.

## Symptom

`make_input` takes 30 ms, and gives one saved unit another input on a resume, which is refused. The user restores the
input, and repeats the command without `retry`, --recompute or --accept-changes.

Expected: `handle_result` never gets two results for one unit.

Observed: the refused resume saves further units, whose inputs have not changed. They are discarded and computed again.

## Cause

ensemble/master/generations/input_audit.cc lets the master lease after 2 s of its audit, and a later difference discards
the outcomes of those leases.

## Fix

No unit is leased until a master of the launch has compared all recorded inputs, and a refusal discards nothing.

## Cost

A resume waits for one call of `make_input` per unit that was leased before.
