# Silent replicas let copy replace results

Class: lost data. Found by: a trial (operator tools).
Test: `tests/cases/bugs/takeover/silent_replicas_let_copy_replace_results.sh`.

## Symptom

A copy on another host has used the replicas. The original is resumed while they do not answer for 12 s. Once they do,
its results are replaced by those of the copy.

## Cause

AskReplicasForOriginal took silence for the absence of another directory.

## Fix

Such a launch is marked as unchecked. The agent of a replica that serves another directory refuses it, and the run ends
with status 2. The repeated command separates the two.

## Cost

One more command in that case.
