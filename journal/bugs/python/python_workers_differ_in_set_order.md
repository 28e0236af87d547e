# Python workers differ in set order

Class: wrong answer. Found by: a trial (known bugs).
Test: `tests/cases/bugs/python/python_workers_differ_in_set_order.sh`.

## Symptom

A script under `metacomm run` returns one value for each gauge of a set of names, in the set's order. A unit takes 5.5
s, so the script does not repeat one. A serial loop has one order for all rows.

Expected: all results have one order, or the job has a nonzero status.

Observed: status 0, and each worker's results have another order, so that an array element mixes gauges.

## Cause

`metacomm run` sets no PYTHONHASHSEED for its ranks; only `metacomm.map` as the launcher does.

## Fix

A node agent sets `PYTHONHASHSEED=0` for a rank whose command names Python or a `.py` file, unless the variable is set.
The script's check also repeats a long unit.

## Cost

A shell script that starts Python must set the variable itself. Otherwise the check refuses a result that depends on the
order.
