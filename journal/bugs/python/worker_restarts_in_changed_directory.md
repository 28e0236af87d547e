# Worker restarts in changed directory

Class: crash or hang. Found by: a trial (clients and connectors).
Test: `tests/cases/bugs/python/worker_restarts_in_changed_directory.sh`.

## Symptom

A script changes to its data directory before it imports metacomm. The user runs `metacomm run -- python
/absolute/script.py`; `python -m package.script` fails too. CONTROL=1 names the script by a relative path.

Expected: exit status 0 and [2, 4, 6].

Observed: every worker exits with FileNotFoundError, and the job has status 2.

## Cause

fix_hash_seed (_worker.py) starts the script again. Unless the script's path is relative, it takes the directory at the
import of metacomm for the initial one.

## Fix

A worker never starts the user's script again.

## Cost

None measured.
