# Repeated cell refused by own pool

Class: other. Found by: a trial (clients and connectors).
Test: `tests/cases/bugs/python/repeated_cell_refused_by_own_pool.sh`.

## Symptom

A notebook's cell has `pool = metacomm.Pool(output=...)` and a pool.map, and is run again after it has finished.
CONTROL=1 closes the first Pool.

Expected: the saved results.

Observed: RefusedError, "in use by another run ... close or end that one", which names this process. The first Pool's
variable has been replaced, so the user cannot close it.

## Cause

Dispatcher.is_idle is false while the job runs, which it does for ten minutes after the last call.

## Fix

A new Pool closes this process's earlier one for the directory if that has no unfinished call, even while its job runs.

## Cost

The job starts again for the next new call.
