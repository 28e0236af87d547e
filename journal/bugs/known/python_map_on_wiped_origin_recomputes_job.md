# Python map on wiped origin recomputes job

Class: lost data. Found by: tester, known bugs.
Test: `tests/cases/bugs/known/python_map_on_wiped_origin_recomputes_job.sh`.

## Symptom

The host of a script is lost with its disk during `metacomm.map`. A replica takes over and finishes the job. The user
repeats the script on the repaired host.

Expected: the script gets the saved results, or a RefusedError that says how to get them.

Observed: no message. A new run computes every unit again, although both replicas have the complete log.

## Cause

launcher/ownership/run_selection.cc takes a stopped run from the replicas only with --adopt, which
python/metacomm/_job.py cannot pass.

## Fix

Open.

## Cost

Unknown.
