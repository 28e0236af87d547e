# Unobserved resume misses file of wrapper

Class: wrong answer. Found by: a trial (known bugs).
Test: `tests/cases/bugs/files/unobserved_resume_misses_file_of_wrapper.sh`.

## Symptom

On the system calls of Linux 3.10, a member's wrapper script names a data file by its absolute path. The file is edited
between a cancellation and the resume.

Expected: every result has the first version's value, or the resume has a nonzero status.

Observed: status 0, with the values of both versions in one revision.

## Cause

ensemble/identity/argument_files.cc compares only the words of the command line, and no saved unit is repeated on a
resume.

## Fix

The observer now runs on Linux 3.10 on x86-64, so the file is an ordinary input. That was tested with the system calls
of 3.10 on a current kernel. A member without any observer is presumed to read the absolute paths in its command and
scripts.

## Cost

Such sites now pay for observation.
