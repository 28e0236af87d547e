# Replica misses path with symbolic link

Class: other. Found by: a trial (operator tools).
Test: `tests/cases/bugs/takeover/replica_misses_path_with_symbolic_link.sh`.

## Symptom

On the master's host, ~/data is a symbolic link to a local disk, and the output directory is ~/data/out. That host dies,
and the user gives the original path to `status` and `export` on a replica's host.

Expected: both find the job.

Observed: status 2, "has no readable job.json". Only the link's target works, which the user can no longer look up.

## Cause

OutputDirectoryLock makes the path canonical, and LogHolder::AdoptOriginCommand in launcher/takeover/log_holder.cc
registers the holder only under that one.

## Fix

job.json also has the path as the user gave it, and replicas register under both.

## Cost

None measured.
