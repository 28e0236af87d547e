# Cancel during preparation is lost

Class: other. Found by: a trial (operator tools).
Test: `tests/cases/bugs/clusters/cancel_during_preparation_is_lost.sh`.

## Symptom

A stopped table run is resumed in the background with an added --check, which `run` first applies to the saved results.
Meanwhile the user gives `metacomm cancel`. Copying large shared inputs opens the same window.

Expected: `run` ends with status 3 and starts no member, or `cancel` has another status than 0.

Observed: `cancel` prints "The job is not running." with status 0. The job then starts, and runs to its end.

## Cause

CancelJob in launcher/supervisor/control.cc looks only for a supervisor or a live plan, not for the launcher's lock, and
PrepareLaunch in run.cc writes the plan only after options.prepare.

## Fix

`cancel` waits while a launcher holds the directory's lock and has not started the job, and then cancels it. After 60 s
it has status 1.

## Cost

None measured.
