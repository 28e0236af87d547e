# Ctrl c during fork hangs pool

Class: crash or hang. Found by: a trial (Python client).
Test: `tests/cases/bugs/python/ctrl_c_during_fork_hangs_pool.sh`.

## Symptom

Ctrl-C arrives while the first call of a Pool forks a script that has 400 MB of data. A timer with the handler of SIGINT
selects that moment. The script then repeats the call, as in a notebook.

Expected: KeyboardInterrupt and then the results, or just the results.

Observed: the interrupt is lost ("Exception ignored in _releaseLock"), and the call never ends.

## Cause

fork_process in python/metacomm/_script_check.py does not block signals, so the interrupt is raised in the fork handler
of the module logging, whose lock stays held. LaunchedJob.start uses preexec_fn, so the dispatcher thread runs the fork
handlers too, and waits for that lock.

## Fix

The Python handlers of signals are deferred during the fork. A signal mask would not do, since another thread may take
the signal.

## Cost

None.
