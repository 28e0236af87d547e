# Gateway restart during check skips last run

Class: wrong answer. Found by: tester, core and histories.
Test: `tests/cases/bugs/durability/gateway_restart_during_check_skips_last_run.sh`.

## Symptom

A stochastic member saves a random draw, and also writes it to its report in a shared directory. The gateways of site
away are killed once, while site home repeats one of its units for the check.

Expected: that unit runs a last time, so every report has the saved draw.

Observed: A site's gateways restart while its held unit is repeated for the check: the first execution's result is saved
without a last run, so the unit's output file is that of the check's execution (saved draw 2654487, file 15689914);
status 0.

## Cause

Inferred: the batch arrives twice, from the spool and from the worker; ContextChecker::CheckHeldUnit erases the entry
when it discards the first copy, and appends the second, as it is in formerly_held_units_.

## Fix

Open.

## Cost

Unknown.
