# Raised limit leaves state complete

Class: wrong answer. Found by: a trial (result log and takeover).
Test: `tests/cases/bugs/revisions/raised_limit_leaves_state_complete.sh`.

## Symptom

With no fault: a job with replicas has reached its limit of 100 units, and its program is post-processing after
mc_run_ensemble. The user runs `limit --undo`.

Expected: `status` shows that 200 units are needed, as it does if the command comes after the program's exit.

Observed: `status` says complete, with 100 of 100 units, for good. `verify` fails, because 100 of 200 units are missing.

## Cause

The log that commits the run's end (CommitRunEnd) also commits the queued command, and no master writes a status for it.
ApplyQueuedLimit in launcher/supervisor/status_reader.cc corrects the state only while the command is still in the
queue.

## Fix

After a committed end, `status` compares the master's last report with the unit count of the log. `run` has status 3 if
units are missing.

## Cost

None measured.
