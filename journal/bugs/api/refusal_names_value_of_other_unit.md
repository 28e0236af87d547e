# Refusal names value of other unit

Class: wrong answer. Found by: a trial (core).
Test: `tests/cases/bugs/api/refusal_names_value_of_other_unit.sh`.

## Symptom

The only site with workers has a 32-bit long. The input of unit N has 5000000000 + N in the field `volume` if N is even,
and in `seed` if N is odd, so every unit is refused. There is no fault.

Expected: the saved failure of each unit names its own field and value.

Observed: most failures, in `export`, handle_result and mc_read_result, name the field and value of another unit.

## Cause

SiteDispatcher::HandleReturn keeps one refusal_message for each report, and LeaseScheduler::RequeueUnits saves the job's
one latest_refusal_ as the message and site of every unit that it fails.

## Fix

A site reports the message of each refused unit, and the master keeps it by unit.

## Cost

One message on the link for each refused unit.
