# Python map on wiped origin recomputes job

Class: lost data. Found by: a trial (known bugs).
Test: `tests/cases/bugs/python/python_map_on_wiped_origin_recomputes_job.sh`.

## Symptom

The host of a script is lost with its disk during `metacomm.map`. A replica takes over and finishes the job. The user
repeats the script on the repaired host.

Expected: the script gets the saved results, or a RefusedError that says how to get them.

Observed: no message. A new run computes every unit again, although both replicas have the complete log.

## Cause

launcher/ownership/run_selection.cc takes a stopped run from the replicas only with --adopt, which
python/metacomm/_job.py cannot pass.

## Fix

A replica's directory has the marker `awaits_origin` from the start of a master until the job stops with its origin up
to date. Before a new run, `RestoreRun` asks the replicas' hosts over ssh, and restores the latest run with this path if
it has the marker.

## Cost

One ssh session per replica before a new run, which has status 2 if none answers. Replicas of a manual site still need
--adopt.
