# Upgraded run refuses recompute

Class: other. Found by: work on the code (clients).
Test: `tests/cases/bugs/python/upgraded_run_refuses_recompute.sh`.

## Symptom

Release 0.3.0 began a run whose function parses `sys.argv`. With other arguments, even `recompute=True` is refused.

## Cause

The script finds the difference only after its call has matched the stored one (python/upgraded_run_ignores_parsed_argument).

## Fix

It writes the record that those results lack to `DIR/parsed_arguments`. From then on, the arguments are part of the
function's digests, as in a new run. With `recompute=True`, `metacomm.map` and `Pool.map` repeat their call at once.

## Cost

A submitted call, or one under `metacomm run`, is refused once, with the advice to repeat it.
