# One missed checkpoint stalls job

Class: crash or hang. Found by: a trial (sites and checkpoints).
Test: `tests/cases/bugs/checkpoints/one_missed_checkpoint_stalls_job.sh`.

## Symptom

A member needs five hosts with a time limit of 6 s, and writes its restart file only on --checkpoint-signal. On the
third host, that write is slow once, and the host is killed at its limit first.

Expected: the fourth host continues from the second host's checkpoint, and the job completes.

Observed: no later host gets the member. The job is `stalled`: "take longer than the time limit of every site; raise a
limit, or save checkpoints".

## Cause

SiteDispatcher::RecordPreemption (ensemble/site/site_dispatcher_selection.cc) marks a unit as outlasting after one host
without a new checkpoint, even if it has been continued, and the master then never leases it to the site again.
Confirmed by the control, in which no write is slow.

## Fix

Where units have checkpoints, one outlasts the site only after three hosts in a row without progress.

## Cost

A unit that cannot checkpoint in such a job wastes three hosts instead of one.
