# Cancel drain on returned host kills running units

Class: other promise. Found by: the review of release 0.5.0.
Test: `tests/cases/bugs/takeover/cancel_drain_on_returned_host_kills_running_units.sh`.

## Symptom

On a rebooted origin, `cancel --drain` killed running members.

## Cause

It skipped the drain for `interrupted`, and then joined the live job to cancel it.

## Fix

It refuses while `MayRunElsewhere` holds.

## Cost

After a crash, `cancel --drain` needs the `run` command first. A plain `cancel` does not.
