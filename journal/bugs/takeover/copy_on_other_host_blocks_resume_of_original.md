# Copy on other host blocks resume of original

Class: other promise. Found by: an independent tester.
Test: `tests/cases/bugs/takeover/copy_on_other_host_blocks_resume_of_original.sh`.

## Symptom

After the copy of a finished run was resumed on another host, the original's `run` has status 3: its log lacks acknowledged
results.

## Cause

Without replicas, the copy counted as moved, and used the original's directories at the sites.

## Fix

A finished directory with another location and inode is separated as a copy. An unfinished one still counts as moved, because the
sites have its spools and checkpoints.

## Cost

A move to another file system leaves the old directories at the sites.
