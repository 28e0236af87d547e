# Retry on copy discards original results

Class: lost data. Found by: a trial (operator tools).
Test: `tests/cases/bugs/takeover/retry_on_copy_discards_original_results.sh`.

## Symptom

A job with replicas has finished in ./out. The user copies it to a second workstation, which reaches the same cluster,
and gives `metacomm retry` for four units of the copy. Later the original command is repeated on ./out.

Expected: ./out keeps its results.

Observed: retry (also limit) on a copy of a stopped job on another host, or on a same-host copy after the original was
renamed, is queued at the replicas; the original's next run discards 4 of 6 saved results (limit 2: exports 2 of 6). No
run of the copy is needed.

## Cause

control.cc SubmitThroughReplicas -> SendCommandsOverSsh sends the queue although IsRelocated(directory); the copy's
job.json still has the original's location.

## Fix

`job.json` stores the inode of the output directory. A relocated directory with another inode sends nothing to the replicas: a
command stays in its own queue, or fails if the job runs on the replicas without its origin.

## Cost

A command on a directory that was moved to another file system has one copy until the next run.
