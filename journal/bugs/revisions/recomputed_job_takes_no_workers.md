# Recomputed job takes no workers

Class: other. Found by: a trial (operator tools).
Test: `tests/cases/bugs/revisions/recomputed_job_takes_no_workers.sh`.

## Symptom

Repeating the command of a running job that has `--recompute` or `--accept-changes`, with more workers, is refused.

## Cause

`IsExtension` was false with either option.

## Fix

The options no longer matter there. The program, the table and the pinned code must still equal the running job's, and
an extension queues no launch, so it begins no revision.

## Cost

None.
