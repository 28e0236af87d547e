# Repeated initial write stops checkpoints

Class: other, worse than release 0.3.0. Found by: developer, sites.
Test: `tests/cases/bugs/known/repeated_initial_write_stops_checkpoints.sh`.

## Symptom

The model of `initial_file_alone_stops_checkpoints` also writes `day.rst` again when it continues. It starts from the beginning.

## Cause

`CheckpointVerifier` refutes an ambiguous pair of restart files if the continued attempt first writes the newer one.

## Fix

Open. Ignoring a write with the restored contents was built, and undone: it gave `unchanged_restart_file_confirms_mixed_checkpoint`
a wrong answer.

To avoid it: write all restart files at the start, or none.

## Cost

None.
