# Slow repetition accepts changed variable

Class: wrong answer. Found by: the test suite, on a loaded machine.
Test: `test_changed_variable_is_refused_until_the_results_are_computed_again` in `tests/python/test_python_contexts.py`, which shows it only under load.

## Symptom

A finished `metacomm.map` is repeated with another value of a variable, and returns the earlier results without a warning.

## Cause

The script's check saw the difference. Its 32 repetitions then exceeded the timeout of 3 s, and a check without a result accepts.

## Fix

Executions after the first have 40 times that timeout. The first one's grows with the host's load per processor.

## Cost

A function that hangs only in a repetition delays its script by two minutes. A check that times out still accepts.
