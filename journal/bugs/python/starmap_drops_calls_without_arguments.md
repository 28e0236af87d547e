# Starmap drops calls without arguments

Class: wrong answer. Found by: an independent tester.
Test: `tests/cases/bugs/python/starmap_drops_calls_without_arguments.sh`.

## Symptom

pool.starmap(simulate, [()] * 3), the usual way to repeat a function whose inputs are all in `shared`, makes no call and
returns [], without an error. multiprocessing.Pool.starmap returns three results.

## Cause

Pool.starmap and PoolView.starmap (python/metacomm/pool.py) transpose the rows, which leaves no iterable.

## Fix

starmap passes the number of its rows on.

## Cost

None.
