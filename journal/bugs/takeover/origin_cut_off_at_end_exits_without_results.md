# Origin cut off at end exits without results

Class: other. Found by: a trial (known bugs).
Test: `tests/cases/bugs/takeover/origin_cut_off_at_end_exits_without_results.sh`.

## Symptom

The origin, which runs the master, is cut off during the run. A replica takes over and finishes the job, and the cut
ends a few seconds later. The origin's command has been running all the time.

Expected: the command ends with status 0, and the output directory has the replicas' results.

Observed: status 3, "the run has ended on other hosts", and the output directory has under 10 of 150 results. The
replicas keep all of them, so nothing is lost unless the user then removes the directory.

## Cause

The master's agent waits only for a reachable origin before it commits the end (launcher/takeover/end_committer.cc), and
the origin does not fetch the log of a run that has ended.

## Fix

If the job has ended and the origin lacks results, the attached `run` resumes it once, which copies them from the
replicas.

## Cost

The master's program runs once more.
