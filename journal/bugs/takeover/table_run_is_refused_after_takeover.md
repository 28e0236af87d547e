# Table run is refused after takeover

Class: other. Found by: a trial (result log and takeover).
Test: `tests/cases/bugs/takeover/table_run_is_refused_after_takeover.sh`.

## Symptom

A table run on hosts that share no home directory. The origin is lost, and a replica takes over. The user repeats the
command on the new master's host, with added rows and --append. The origin then returns with a new disk, and the user
repeats it there. The paths and the contents of all files are equal on every host.

Expected: the rows are added, and the origin rejoins.

Observed: both have status 2: the job "has another command, other options or other versions of its files", and "a job
with another program or configuration is running". Nothing that the user can restore helps.

## Cause

CommandFiles::directory_identity has the inode number of the working directory (IdentifyDirectory in
table/member/pinning/pinned_files.cc). FormatTableRankArgument hashes it into the program of the run, and
IsExtendedTableJob compares it.

## Fix

Both comparisons omit directory_identity.

## Cost

None measured.
