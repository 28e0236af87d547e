# Status calls moved job interrupted

Class: wrong answer. Found by: a trial (shared hosts).
Test: `tests/cases/bugs/privacy/status_calls_moved_job_interrupted.sh`.

## Symptom

The master's host is lost, and a replica takes over. The output directory is on a shared file system, and the user runs
`metacomm status` on a login node that has no replica.

Expected: the state `running`, or is_current false, or a warning like that of `export`: the job may have gone on
elsewhere.

Observed: `interrupted`, with is_current true, the old counts, no warning, and "the job is not running", while the job
saves results. docs/status.md defines `interrupted` as "It was stopped".

## Cause

DeriveState in status/status_derivation.cc takes a directory without a supervisor for a stopped job, also if it has
replicas and no recorded end. Only readers of the log call CheckCopyIsCurrent in log_location.cc.

## Fix

If a job with replicas has neither the `latest` marker nor a committed end, `status` has is_current false, and warns
that it may have gone on elsewhere.

## Cost

None measured.
