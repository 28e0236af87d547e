# Unobserved resume misses unnamed input

Class: wrong answer. Found by: a trial (known bugs).
Test: `tests/cases/bugs/files/unobserved_resume_misses_unnamed_input.sh`.

## Symptom

On the system calls of Linux 3.10, a C model opens scale.txt, which its command does not name. The file is edited
between a cancellation and the resume.

Expected: every result has the first version's value, or the resume has a nonzero status.

Observed: status 0, with the values of both versions in one revision.

## Cause

Without the observer, ensemble/identity/argument_files.cc compares only the command's words, and no saved unit is
repeated on a resume.

## Fix

The observer now runs on Linux 3.10 on x86-64, so the file is an ordinary input. That was tested with the system calls
of 3.10 on a current kernel. Without any observer, a file that the command does not name is not compared.

## Cost

Such sites now pay for observation.
