# Gateway restart during check skips last run

Class: wrong answer. Found by: a trial (core and histories).
Test: `tests/cases/bugs/agreement/gateway_restart_during_check_skips_last_run.sh`.

## Symptom

A stochastic member saves a random draw, and also writes it to its report in a shared directory. The gateways of site
away are killed once, while site home repeats one of its units for the check.

Expected: that unit runs a last time, so every report has the saved draw.

Observed: A site's gateways restart while its held unit is repeated for the check: the first execution's result is saved
without a last run, so the unit's output file is that of the check's execution (saved draw 2654487, file 15689914);
status 0.

## Cause

The master discarded only the first copy of the held batch, and saved a second one.

## Fix

The log names the unit before a check repeats it. From then on, every batch with that unit is held, from any site and by
any master. The end of the check begins a generation in which all earlier executions of the unit are stale, so the saved
one starts after the last repetition.

## Cost

One generation for each such check. The other units of the held batch no longer run again.
