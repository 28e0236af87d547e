# Copy replaces results of moved original

Class: lost data. Found by: a trial (operator tools).
Test: `tests/cases/bugs/takeover/copy_replaces_results_of_moved_original.sh`.

## Symptom

A job with replicas has finished in ./out. The user copies it to ./variant, renames ./out to ./final, and tries another
model in ./variant with --recompute. The user removes that experiment, and repeats the original command on ./final.
CONTROL=1 renames ./out only after the run in the copy.

Expected: ./final keeps its results.

Observed: the replicas replace its log with that of the removed copy. Its results are lost.

## Cause

ContinueJob (job_continuity.cc) finds no other directory of the run either time, and so takes both for the moved
original, although the replicas' origin_directory shows ./final that another directory has continued the run.

## Fix

That of copy_on_other_host_replaces_original_results: replicas that have served a location outside the directory's
history are not used.

## Cost

None measured.
