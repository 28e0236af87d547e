# Brief quota of other process truncates result

Class: wrong answer. Found by: developer, members.
Test: `tests/cases/bugs/known/brief_quota_of_other_process_truncates_result.sh`.

## Symptom

Another process uses up the quota of bytes for under a second. The model ignores a failed write, prints nothing, and
exits with 0. Its incomplete output is saved. So it is without the observer, or if closing a removed file frees the
space.

## Cause

No probe falls into that time.

## Fix

Open: only the result of each write shows the failure, and a seccomp filter sees no results. Stopping at the end of
every write was tried with `strace --seccomp-bpf`: writing 205 MB in blocks of 4 KiB took 1.90 s instead of 0.32 s. The
filter cannot tell files from pipes and sockets, so every member would pay that for all of its writes.

To avoid it: give array outputs a `shape`, or add a `--check` for complete output.

## Cost

None.
