# Set order in result is refused

Class: other. Found by: a trial (clients).
Test: `tests/cases/bugs/python/set_order_in_result_is_refused.sh`.

## Symptom

A function returns the distinct land classes of its row as ", ".join(set(...)). Workers have PYTHONHASHSEED=0, and the
script has another seed, as it does by default.

Expected: the results, with the classes in any order.

Observed: Plain use: a result with text in the order of a set (", ".join(set(...)) or list(set(...))) raises
RefusedError and stops the job, also at each repetition; the message blames a setting.

## Cause

The script's check runs with the script's random hash seed, workers with PYTHONHASHSEED=0 (_job.py), and
src/ensemble/context/value_sample.cc HaveDifferentWords now compares words in order (e13d8fc7).

## Fix

The script's check takes a text with the same words and numbers in another order as equal.

## Cost

It misses a setting that only reorders a text.
