# Unobserved run accepts edit of named input

Class: wrong answer. Found by: a trial (known bugs).
Test: `tests/cases/bugs/files/unobserved_run_accepts_edit_of_named_input.sh`.

## Symptom

On the system calls of Linux 3.10, a data file that the command names is edited during the run.

Expected: every result has the first version's value, or the job has a nonzero status.

Observed: status 0 and a warning, with the values of both versions in one revision.

## Cause

ensemble/identity/argument_files.cc gives a file that changes during a launch the value `modified`, takes it for an
output, and never compares it again.

## Fix

The observer runs on Linux 3.10 on x86-64: it installs its filter with `prctl`, and reads calls from the registers. That
was tested with the system calls of 3.10 on a current kernel, not on 3.10 itself. Where processes are not observed, a
table's worker reports the files at the absolute paths in the command and its scripts as inputs, unless they change
during the first attempt or only grow.

## Cost

Without the observer, a named file that members overwrite only now and then ends the run.
