# Initial file alone stops checkpoints

Class: other, worse than release 0.3.0. Found by: developer, sites.
Test: `tests/cases/bugs/known/initial_file_alone_stops_checkpoints.sh`.

## Symptom

A model first writes one restart file alone, and then always 0.5 s or more after a second one. Neither grows. The
attempt gets no further checkpoint, and the status has a warning.

## Cause

`CheckpointHistory::IsOutdated` refuses one state by the times of the writes, and the other by their order.

## Fix

This model and that of `checkpoint_mixes_files_after_long_pause` make the same writes, and can be continued at opposite points.
The set before the longer pause is now stored once the next version is complete, so the continued attempt has a version left
to write. It is kept only if it changes the older file first, as the interrupted attempt did (`CheckpointVerifier`).

A model that also repeats its initial write when it continues still starts again (`repeated_initial_write_stops_checkpoints`).

## Cost

See `checkpoint_lacks_row_of_growing_file`.
