# Refused resume overwrites restored copy

Class: lost data. Found by: a trial (operator tools).
Test: `tests/cases/bugs/takeover/refused_resume_overwrites_restored_copy.sh`.

## Symptom

A job with replicas has finished in ./out. The user copies it to ./backup, and tries another model in ./out with
--recompute. To go back, the user renames ./out to ./trial and ./backup to ./out, and repeats the original command.

Expected: ./out keeps its results, of which it has the only copy. The command may be refused.

Observed: cp -a out backup; --recompute in out; mv out trial; mv backup out; the original command is refused (status 2),
but has replaced the backup's log with the replicas' revision 2: 0 of 6 results remain, and export fails.

## Cause

job_continuity.cc AskReplicasForOriginal takes the same location for the same directory; the master adopts a log with a
later revision before it checks the fingerprint.

## Fix

The replicas report their revision. The launcher refuses a directory with an earlier one, unless its own interrupted launch has
begun the later one. `--adopt` takes the replicas' results, and `recover` gives the directory a job of its own.

## Cost

Restoring a backup across a revision needs one of those two. The query opens the replica's log. A manual site is not asked.
