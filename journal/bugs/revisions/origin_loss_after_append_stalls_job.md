# Origin loss after append stalls job

Class: crash or hang. Found by: a trial (known bugs).
Tests: `tests/cases/bugs/revisions/origin_loss_after_append_stalls_job.sh` and `origin_loss_during_append_stalls_job.sh`.

## Symptom

Rows with --input files are appended to a running job, and the origin is lost as soon as the job has accepted them. The
replicas have the inputs of all earlier rows, most of which are not computed yet.

Expected: a replica takes over and saves further results within 40 s.

Observed: no replica takes over, and the job is `stalled` for as long as the origin is away.

## Cause

launcher/supervisor/row_append.cc commits the new table before a replica has its inputs, and a holder without them is no
candidate (launcher/takeover/input_mirror.cc).

## Fix

`--append` first stores the new table as run/table.bin. The replicas copy its inputs beside those of the current table,
with which they can take over meanwhile. Only then is table.bin replaced.

## Cost

The rows are added only after the copy.
