# Decorator statistic reset refuses resume

Class: other. Found by: a trial (rebuilds and Python fixes).
Test: `tests/cases/bugs/python/decorator_statistic_reset_refuses_resume.sh`.

## Symptom

The script resets a decorator's measured time to `math.inf`, and makes a trial call. It then cannot resume.

## Cause

That of decorator_state_of_trial_call_skips_worker_setup.

## Fix

The same as there.

## Cost

The same as there.
