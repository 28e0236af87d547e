# Hung member at cut off site blocks job end

Class: crash or hang. Found by: a trial (staging and side effects).
Test: `tests/cases/bugs/faults/hung_member_at_cut_off_site_blocks_job_end.sh`.

## Symptom

Each member leaves a file of its own in a shared directory. A site is cut off, and its member retries 10 times a second
to reach a server, before it has opened any file. The other site saves all members, but `run` never ends.

Expected: exit status 0 soon after the last result, as in 0.3.0: one failed site does not stop the others.

## Cause

The end of a job waits for executions with side effects. The hang check ended only those that use no processor time.

## Fix

Once the agent has reported the job's end, a late attempt that has opened no output counts as hung, even if it computes.

## Cost

See faults/job_end_kills_long_member_at_cut_off_site.
