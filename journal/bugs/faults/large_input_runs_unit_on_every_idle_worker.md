# Large input runs unit on every idle worker

Class: wrong answer. Found by: a trial (sizes and limits).
Test: `tests/cases/bugs/faults/large_input_runs_unit_on_every_idle_worker.sh`.

## Symptom

Promise: a unit with side effects never runs twice concurrently; queueing causes no re-issue storm; a killed process changes no result and fails no good unit; --input files may have 250 MiB.

Expected: after its worker is killed, a member with an --input of 240 MiB runs once more, and saves 40.

Observed: it is sent to one idle worker after another, and starts about 20 times, on all workers at once. The executions
share its work file, so in most runs the unit fails with "another unit also wrote", and the status is 1.

## Cause

SiteDispatcher::CheckWorker in src/ensemble/site/site_dispatcher.cc re-issues a re-issued unit that its worker has not
confirmed within report_interval (200 ms), whatever the input's size and has_side_effects. The worker can confirm only
after the whole input has arrived, and each further assignment starts the same timeout. The input's transfer must take
over 200 ms, as it does at 10 Gb/s. Confirmed by the control.

## Fix

A ProgressRequest precedes a large or spooled urgent assignment, so the worker confirms before the input arrives. The
timeout allows for a shared input in transit. With side effects or unobserved workers there is no second assignment.

## Cost

With side effects, a unit that was re-issued to a silently dead worker waits for that death's detection.
