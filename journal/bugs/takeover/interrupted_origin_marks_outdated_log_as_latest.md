# Interrupted origin marks outdated log as latest

Class: wrong answer. Found by: a trial (result log and takeover).
Test: `tests/cases/bugs/takeover/interrupted_origin_marks_outdated_log_as_latest.sh`.

## Symptom

The origin is cut off, and a replica takes over. The user ends `metacomm run` on the origin with Ctrl-C, and exports the
results there.

Expected: the export warns that the job may have gone on elsewhere, as it does if the origin was killed.

Observed: no such warning, although the copy lacks most results, and has 10 that a confirmed `retry` has discarded.

## Cause

LogHolder::AnnounceStop in launcher/takeover/log_holder.cc creates log/latest if its own master has the latest epoch
that it knows of, without asking whether that master is live. MayRestartVoting and MayBeOutvotedByEmptyDisks trust the
same marker.

## Fix

The marker is written only once another voter has heard the outcome, and has promised nothing to a later master.

## Cost

The agent of a master that is cut off waits up to 2 s for that before it exits.
