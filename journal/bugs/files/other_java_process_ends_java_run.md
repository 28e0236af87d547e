# Other java process ends java run

Class: other. Found by: a trial (files of members).
Test: `tests/cases/bugs/files/other_java_process_ends_java_run.sh`.

## Symptom

The model is a Java program, and the user has another Java process on the host, such as an editor or another job. Each
virtual machine opens the others' files in /tmp/hsperfdata_USER at its start, only to test their locks. Those files are
mapped counters. The case calls `sync` on one every 3 s, as the kernel's writeback does every 30 s.

Expected: status 0, with every member saved.

Observed: status 2 for "file /tmp/hsperfdata_USER/PID (modified ...). Restore that". A member that is longer than the
writeback interval is discarded again and again, without a message, because the file "was changed".

## Cause

FileRules::OpenFile takes every open for reading as a read of the contents, and only the attempt's own TMPDIR is exempt.
The virtual machine ignores TMPDIR.

## Fix

`/tmp/hsperfdata_*` is exempt, like other temporary files.

## Cost

None.
