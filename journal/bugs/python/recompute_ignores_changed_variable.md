# Recompute ignores changed variable

Class: wrong answer. Found by: a trial (Python client).
Test: `tests/cases/bugs/python/recompute_ignores_changed_variable.sh`.

## Symptom

The function of metacomm.map reads the environment variable RAIN. The user repeats the finished script with another
value and recompute=True. A unit takes 5 s.

Expected: the results of the new value.

Observed: no error or warning, and nothing is computed. `metacomm run --recompute` also computes nothing, with a
warning. A Pool keeps the old results even with short units, after a refusal that advises recompute=True.

## Cause

In src/ensemble/master/experiment_guard.cc, recompute discards only results of earlier revisions, and a revision begins
only if a difference was detected. A changed variable is one only if the context check fails, which is skipped for long
units.

## Fix

--recompute begins a revision without any difference, unless it began the current one in the same environment.

## Cost

Repeating the command with another environment variable computes everything again.
