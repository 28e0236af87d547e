# Reissue updates mapped file twice

Class: wrong answer. Found by: independent test of the fix for replayed files.
Test: `tests/cases/bugs/mpi/reissue_updates_mapped_file_twice.sh`.

## Symptom

A task updates a file through a shared mapping, and its worker dies before it answers. The update is applied twice, with status 0.

## Cause

A write to a mapping is no system call, and the tracer does not record `mmap`.

## Fix

Open. The tracer would have to stop at a writable shared `mmap`, and treat that file as changed until its `munmap`.

## Cost

None.
