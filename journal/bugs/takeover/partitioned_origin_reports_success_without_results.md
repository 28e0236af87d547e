# Partitioned origin reports success without results

Class: lost data. Found by: work on the code (takeover).
Test: `tests/cases/bugs/takeover/partitioned_origin_reports_success_without_results.sh`.

## Symptom

The master's host loses the replicas' ports, but ssh still works. A replica takes over and ends the job. `metacomm run`
has status 0, with 1 of 20 results in the output directory.

## Cause

Besides the cause of suspended_origin_reports_success_without_results, the replica's supervisor sent the outcome to the
origin's agent over ssh. That agent still had a master, and so compared its log with itself.

## Fix

A replica's supervisor tells an origin that the holders do not hear that it lacks results. An attached `run` then
resumes the job to copy them.

## Cost

The origin's command waits for the end of the partition, as it does if ssh is cut too.
