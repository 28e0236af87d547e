# New hosts stall finished run

Class: crash or hang. Found by: a trial (operator tools).
Test: `tests/cases/bugs/takeover/new_hosts_stall_finished_run.sh`.

## Symptom

A job with replicas has finished with status 0, and `metacomm cancel` has confirmed that it is not running. The user
replaces both hosts of its site, and appends rows.

Expected: all 8 members are saved.

Observed: After a run with status 0 (and metacomm cancel), replacing both replica hosts or renaming the site stalls the
next run with 'most copies of the result log are empty'. It happens whenever the finished run has left no log/latest: 7
of 22 plain trials; the script repeats the run until then. Passed on 0.3.0.

## Cause

log_holder.cc UpdateState often never writes the marker at a normal end (IsStopConfirmed). The launcher accepts the
committed end instead (IsKnownLatest), but log_replicator_voters.cc:104 does not (probably steering.end is already
cleared by the new launch).

## Fix

The master's epoch record cleared the end before the voting was restarted. The replicator now remembers that it had one.

## Cost

None.
