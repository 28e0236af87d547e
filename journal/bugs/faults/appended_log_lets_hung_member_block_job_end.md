# Appended log lets hung member block job end

Class: crash or hang. Found by: a trial (core and histories).
Test: `tests/cases/bugs/faults/appended_log_lets_hung_member_block_job_end.sh`.

## Symptom

A member of a cut-off site has appended a line to a shared log, and then retries a server for ever. All results are saved,
but `run` never ends.

## Cause

`FileRules::HasOutputs` also counted appended files, new directories and empty lock files.

## Fix

It counts only what may have been overwritten or removed, or more than 64 written paths.

## Cost

None. The job's end still waits for an unobserved attempt that computes, since it may be rewriting a file
(`job_end_kills_long_member_at_cut_off_site`).
