# Brief quota truncates file that is already open

Class: wrong answer. Found by: work on the code (members).
Test: `tests/cases/bugs/faults/brief_quota_truncates_file_that_is_already_open.sh`.

## Symptom

More than 1 GiB is free when the model opens its output, and it opens no other. Another process then uses up the quota of bytes for under a second. The model ignores a failed write, prints nothing, and
exits with 0. Its incomplete output is saved. So it is without the observer, or if `ftruncate` or closing a removed
file frees the space.

## Cause

No probe falls into that time.

## Fix

Open: only the result of each write shows the failure, and a seccomp filter sees no results. The observer was changed to
stop at `write`, `writev` and `pwrite64`, and to read the result for a private file. brief_quota_after_ample_space_truncates_result then passed 3 of 3 runs.

The change was undone, because the filter cannot tell files from pipes. Ordinary members took 9 to 13 times as long, so
they would exceed an existing `--unit-timeout` or time limit. These are single runs on a loaded host:

| Member | Without | With |
|---|---|---|
| Fortran prints 500,000 lines to a pipe | 1.29 s | 16.5 s |
| `dd` writes 205 MB in blocks of 4 KiB | 0.26 s | 2.36 s |
| A shell writes 200,000 lines to a file | 0.67 s | 8.36 s |

To avoid it: give array outputs a `shape`, or add a `--check` for complete output.

## Cost

None.
