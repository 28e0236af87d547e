# Ctrl c under asyncio keeps job

Class: other. Found by: a trial (Python client).
Test: `tests/cases/bugs/python/ctrl_c_under_asyncio_keeps_job.sh`.

## Symptom

A coroutine uses a Pool through loop.run_in_executor, as docs/calibration.md shows. The user presses Ctrl-C once while
units of 60 s run.

Expected: the script and the job end within 15 s.

Observed: the script waits for the released calls, and the job keeps running. A second Ctrl-C is needed.

## Cause

asyncio.run turns SIGINT into CancelledError, and Pool.__exit__ in python/metacomm/pool.py stops the job only for
KeyboardInterrupt.

## Fix

`Pool.__exit__` stops the job for every BaseException other than an Exception, SystemExit and GeneratorExit.

## Cost

None.
