# Private input is copied readable

Class: security. Found by: a trial (shared hosts).
Test: `tests/cases/bugs/privacy/private_input_is_copied_readable.sh`.

## Symptom

A table run on one host has two shared inputs of mode 0600: a small licence key and a large data file. The umask is 022.

Expected: another user cannot read the contents of either file.

Observed: out/table.bin has the key and out/shared-inputs/DIGEST has the data, both with mode 0644, also after the end.

## Cause

InputFile keeps only is_executable of a file's mode. GetMode in table/member/staging/file_cache.cc sets 0644 or 0755
with fchmod, whatever the source's mode and the umask are, and StoreTableJob in table/input/table_job.cc writes the
inline contents with the default mode.

## Fix

A stored copy has at most the read permissions of its source, within the umask. `table.bin` has those that the sources
of all its contents share; a replica's copy is private.

## Cost

Other users cannot export a run that has a small private input or template.
