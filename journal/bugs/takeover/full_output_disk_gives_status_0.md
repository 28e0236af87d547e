# Full output disk gives status 0

Class: wrong answer. Found by: a trial (result log and takeover).
Test: `tests/cases/bugs/takeover/full_output_disk_gives_status_0.sh`.

## Symptom

The results fill the disk of the output directory, so a replica takes over and finishes the job. The site has spares.

Expected: `run` has status 0 only if the output directory has every result. Otherwise it waits for space, or has status
3 and says that the directory lacks results, as it does at a site without spares.

Observed: in about half of the runs it has status 0, the state is `complete`, and the directory has 36 of 60 results.

## Cause

Leadership::AnnounceStop in launcher/takeover/leadership.cc stamps an outcome that the supervisor's directive brings
with the holder's own log position. That of a spare is 0. If the origin hears the spare before the master, AcceptNotice
finds that it lacks nothing, and keeps that first notice.

## Fix

Only the master's holder states where the log of a finished run ends. An origin whose log ends earlier is `interrupted`,
and `run` resumes the job once to copy the rest.

## Cost

None measured.
