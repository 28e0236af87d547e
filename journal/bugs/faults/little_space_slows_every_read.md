# Little space slows every read

Class: other. Found by: CI, where `files/scratch_copies_of_sites_fill_file_system` reached its hang guard.
Test: `tests/cases/bugs/faults/little_space_slows_every_read.sh`.

## Symptom

A member that writes to a file system with less than 1 GiB free stops twice at each system call, also at its reads.

## Cause

The tracer needs the results of the writes, and stopped at every call to get them.

## Fix

The process installs a filter for its writes ([observer-stops.md](../../observer-stops.md)). A program with a filter of its own does not, which
`added_filter_kills_sandboxed_member.sh` tests.

## Cost

A helper process that outlives its attempt goes on stopping once at each write.
