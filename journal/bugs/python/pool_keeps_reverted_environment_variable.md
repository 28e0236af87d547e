# Pool keeps reverted environment variable

Class: wrong answer. Found by: a trial (Python client).
Test: `tests/cases/bugs/python/pool_keeps_reverted_environment_variable.sh`.

## Symptom

A script that was started with SCENARIO=base sets os.environ["SCENARIO"] to "wet", then to "base", between calls.

Expected: each call sees the value of its time, or a refusal.

Observed: no error, but the call for "base" computes "wet". The same happens after `del os.environ[NAME]`.

## Cause

read_changed_environment in python/metacomm/_function/packing.py sends only the differences from the script's initial
environment. Local workers inherit the environment as of the job's start (make_job_environment in _job.py), and
restore_process_state takes that for the initial one.

## Fix

Every start of a Pool's job gets the environment of the first call, and a call also sends each variable that differs
from that environment. `tests/python/test_python_differential.py` has other instances.

## Cost

None.
