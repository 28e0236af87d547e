# Unobserved units read each others file

Class: wrong answer. Found by: a trial (known bugs).
Test: `tests/cases/bugs/files/unobserved_units_read_each_others_file.sh`.

## Symptom

On the system calls of Linux 3.10, members write their parameter to one path, and the model reads it back.

Expected: every result is that of its own row, or the job has a nonzero status.

Observed: status 0, and most members save another member's value.

## Cause

ensemble/observer/tracer.cc needs Linux 5.3, and nothing else detects the conflict or refuses the job.

## Fix

The observer runs on Linux 3.10 on x86-64: it installs its filter with `prctl`, and reads calls from the registers. That
was tested with the system calls of 3.10 on a current kernel, not on 3.10 itself. Without any observer, nothing shows a
conflict.

## Cost

Such sites now pay for observation.
