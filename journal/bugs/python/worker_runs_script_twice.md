# Worker runs script twice

Class: crash or hang. Found by: a trial (clients and connectors).
Test: `tests/cases/bugs/python/worker_runs_script_twice.sh`.

## Symptom

Under `metacomm run -- python script.py`, the script creates a scratch directory for its process at its top level.
CONTROL=1 sets PYTHONHASHSEED, so that no worker starts again.

Expected: exit status 0 and [2, 4, 6].

Observed: every worker exits with FileExistsError, and the job has status 2. Any other top-level work is done twice.

## Cause

fix_hash_seed (_worker.py) calls execve inside metacomm.map, so the script runs again with the same process id.

## Fix

A worker never starts the user's script again.

## Cost

None measured.
