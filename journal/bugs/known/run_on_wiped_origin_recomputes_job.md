# Run on wiped origin recomputes job

Class: lost data. Found by: tester, known bugs.
Test: `tests/cases/bugs/known/run_on_wiped_origin_recomputes_job.sh`.

## Symptom

The origin is lost with its disk during a run. A replica takes over and finishes the job. The user repeats the original
command, with the same job directory, on the repaired host.

Expected: the output directory gets the saved results, or the command is refused with status 2.

Observed: status 0 and no message. A new run computes every unit again, although both replicas have the complete log of
a run that never reached this output directory.

## Cause

launcher/ownership/run_selection.cc asks for a stopped run only with --adopt.

## Fix

Open.

## Cost

Unknown.
