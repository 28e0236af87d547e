# Self check refuses random outcome

Class: other. Found by: a trial (Python client).
Test: `tests/cases/bugs/python/self_check_refuses_random_outcome.sh`.

## Symptom

The function makes an unseeded generator, and returns 1 if a levee fails, which has the probability 0.5. Independent
runs are made for 70 s, at most 60 of them.

Expected: no run is refused.

Observed: about one run in eight is stopped with RefusedError: "the script's own process does not reproduce the saved
unit".

## Cause

Reproduction::AddExecution takes a field for deterministic if two executions agree, which a field with few values does
by chance. The check between sites uses the same class.

## Fix

Before integers or words fail a check, the unit is repeated up to 32 times, for at most 5 s. A rare outcome, or a unit
of several seconds, can still be refused.

## Cost

Such a refusal comes up to 5 s later.
