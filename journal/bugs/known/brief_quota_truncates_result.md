# Brief quota truncates result

Class: wrong answer. Found by: developer, members.
Test: `tests/cases/bugs/known/brief_quota_truncates_result.sh`.

## Symptom

K26. The scratch file system's quota is exceeded for under a second. The model ignores the failed write, prints nothing,
and exits with 0. Its incomplete output is saved.

## Cause

The worker tries a write once a second, and `statvfs` shows no quota.

## Fix

Open: only the result of each call shows the failure, and a seccomp filter sees no results. Stopping at the end of every
write was tried with `strace --seccomp-bpf`: writing 205 MB in blocks of 4 KiB took 1.90 s instead of 0.32 s. The filter
cannot tell files from pipes and sockets, so every member would pay that for all of its writes.

To avoid it: give array outputs a `shape`, or add a `--check` for complete output.

## Cost

None.
