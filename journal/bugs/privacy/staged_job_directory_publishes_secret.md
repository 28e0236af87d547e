# Staged job directory publishes secret

Class: security. Found by: a trial (shared hosts).
Test: `tests/cases/bugs/privacy/staged_job_directory_publishes_secret.sh`.

## Symptom

A user keeps the job directory of `metacomm init` beside the model's script, and runs a table with the command
model/run.sh. A named script is staged with its directory; `--shared-input model:.` has the same effect. The umask is
022.

Expected: the job directory is not staged, as a table's output directory is not, or the run is refused.

Observed: the job's secret and TLS key are in out/table.bin, of mode 0644, and in every member's directory.

## Cause

SelectTree in table/member/staging/named_files.cc skips only a directory with a table.bin. It takes a job directory, and
also the output directory of a Python run with its job/.

## Fix

`SelectTree` leaves out job directories and the output directories of all kinds of run. It serves `--shared-input`,
`--input` and named paths. The code pin copies single files only.

## Cost

None.
