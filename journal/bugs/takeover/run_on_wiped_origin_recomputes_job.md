# Run on wiped origin recomputes job

Class: lost data. Found by: a trial (known bugs).
Test: `tests/cases/bugs/takeover/run_on_wiped_origin_recomputes_job.sh`.

## Symptom

The origin is lost with its disk during a run. A replica takes over and finishes the job. The user repeats the original
command, with the same job directory, on the repaired host.

Expected: the output directory gets the saved results, or the command is refused with status 2.

Observed: status 0 and no message. A new run computes every unit again, although both replicas have the complete log of
a run that never reached this output directory.

## Cause

launcher/ownership/run_selection.cc asks for a stopped run only with --adopt.

## Fix

A replica's directory has the marker `awaits_origin` from the start of a master until the job stops with its origin up
to date. Before a new run, `RestoreRun` asks the replicas' hosts over ssh, and restores the latest run with this path if
it has the marker.

## Cost

One ssh session per replica before a new run, which has status 2 if none answers. Replicas of a manual site still need
--adopt.
