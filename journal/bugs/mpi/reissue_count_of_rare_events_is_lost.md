# Reissue count of rare events is lost

Class: wrong answer. Found by: a trial (clients and formats).
Test: `tests/cases/bugs/mpi/reissue_count_of_rare_events_is_lost.sh`.

## Symptom

Each worker answers the stop value with its count of unconverged members. A restarted worker reports 0 for 2, as the intact
worker does, and the job ends with status 0.

## Cause

MayHoldReport took an answer that equals the intact workers' for a constant acknowledgement.

## Fix

That exception is removed. Any non-empty answer at which a process that lacks tasks leaves its loop starts the complete
replay. reissue_count_beyond_archive_is_lost.md has the remaining form.

## Cost

Without `stop_tags`, a restarted worker that acknowledges a stop value with a constant always repeats its tasks. Before, it
did so only if it was the first to acknowledge.
