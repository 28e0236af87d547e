# Status fails on replica after end

Class: other. Found by: a trial (known bugs).
Test: `tests/cases/bugs/takeover/status_fails_on_replica_after_end.sh`.

## Symptom

A job with two replicas finishes. The user then asks for the status on each replica's host. The outcome depends on a
race at the end of the job, so the case runs up to 12 jobs.

Expected: the state `complete`.

Observed: on some hosts, "has no readable job.json", although they have the complete log.

## Cause

~LogHolder in launcher/takeover/log_holder.cc removes the holder's link from the registry if it has heard that the
origin is current.

## Fix

A replica stays registered after the end of the run.

## Cost

One link per run stays in /tmp.
