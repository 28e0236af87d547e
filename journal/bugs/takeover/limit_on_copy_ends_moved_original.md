# Limit on copy ends moved original

Class: wrong answer. Found by: a trial (operator tools).
Test: `tests/cases/bugs/takeover/limit_on_copy_ends_moved_original.sh`.

## Symptom

The user stops a job with replicas, copies its output directory to ./snapshot, renames the original, and resumes it.
While it runs, the user gives `metacomm limit snapshot 10` to export the first ten units from the copy. CONTROL=1 does
not rename the original.

Expected: the original computes all 300 units.

Observed: the limit reaches the original through the replicas. It ends with status 0, and exports 10 units.

## Cause

SubmitCommand (control.cc) and JoinLiveRun call only FindOriginalDirectory, which looks at the path in the copy's
job.json. Only ContinueJob also calls AskReplicasForOriginal.

## Fix

Holders report the location of their output directory. Commands, over their ports or ssh, and a rejoin use only holders
whose location is in the directory's history.

## Cost

None measured.
