# Site check starts member during pause

Class: other. Found by: a trial (client histories).
Test: `tests/cases/bugs/agreement/site_check_starts_member_during_pause.sh`.

## Symptom

A site check's task waits behind a running member. The user pauses the job, and the worker then starts that repetition.

## Cause

A paused master sends no new task, but a worker keeps the one that it has.

## Fix

The dispatcher tells its workers of the pause, and they start no repetition until it ends.

In release 0.4.0:

Open, and not attempted: workers do not know of a pause. It costs one execution, and changes no result.

## Cost

None.
