# Upgraded run is refused on wiped origin

Class: other. Found by: work on the code (Python client).
Test: `test_run_with_legacy_digests_resumes_on_an_empty_disk` in `tests/python/test_python_takeover.py`.

## Symptom

A Python run that an earlier release began loses the disk of its origin. The repeated script gets RefusedError, "differs
from revision 1", although it is unchanged (K53).

## Cause

Only the call files say which release's digests the run has. Without them, the script wrote a call with the current ones.

## Fix

Before its first call, a script without a call file runs `metacomm restore-calls`, which copies those of the replicas.

## Cost

A new Python run with replicas asks their hosts over ssh once more. Replicas of a manual site are not asked.
