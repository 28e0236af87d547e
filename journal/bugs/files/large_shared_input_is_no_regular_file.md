# Large shared input is no regular file

Class: wrong answer. Found by: a trial (everyday use).
Test: `tests/cases/bugs/files/large_shared_input_is_no_regular_file.sh` and `tests/test_scratch_file_system.py`.

## Symptom

With the scratch directory on another file system, `find -type f` omits a shared input of 300 MB.

## Cause

A hard link cannot cross file systems, so the file was a symbolic link.

## Fix

The workers of a host share a copy on the scratch file system, and the last one removes it. Symbolic links remain only
if the copies would take more than half of the free space, or the file system has no hard links.

## Cost

One copy of the large inputs for each host, on its scratch file system. If idle workers are killed, it can stay until
another worker starts there.
