# Copy on other host replaces original results

Class: lost data. Found by: a trial (operator tools).
Test: `tests/cases/bugs/takeover/copy_on_other_host_replaces_original_results.sh`.

## Symptom

A job with replicas has finished in ./out. The user copies it to ./variant on a second workstation, which reaches the
same cluster, and runs another model there with --recompute. Later the original command is repeated on ./out. CONTROL=1
makes the copy on the original's host.

Expected: ./out keeps its results.

Observed: the copy overwrites the original's replicas, which then replace the log of ./out. Its results are lost.

## Cause

IsOtherDirectoryOfRun (job_continuity.cc) looks for the original only on this host, so a copy on another host counts as
moved. origin_host of job.json is not compared.

## Fix

job.json lists the hosts and paths at which the directory has run, and every resume asks the replicas for theirs. If
they serve another, the directory gets a job of its own, or is refused if it may lack results.

## Cost

A resume makes one more ssh connection to each replica's host.

A directory that has not moved waits at most 12 s for this answer. If no replica answers by then, the resume goes on without the
check.
