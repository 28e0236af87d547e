# Slow python units lose later compiled setting

Class: wrong answer. Found by: work on the code (review of the journal).
Test: `tests/cases/bugs/python/slow_python_units_lose_later_compiled_setting.sh`.

## Symptom

The script maps a compiled model, sets a parameter through the model's setter, and maps it again with recompute=True. A
unit takes 6 s.

Expected: results for the parameter that was set, or a refusal.

## Cause

A unit of 5 s or more was repeated once for each function and output directory, whatever was computed later (K22).

## Fix

It is also repeated by each `map` that computes rows, and with `recompute=True`.

## Cost

A resumed `map` of long units can take one more unit's time.
