# Initial file alone stops checkpoints

Class: other, worse than release 0.3.0. Found by: work on the code (sites).
Test: `tests/cases/bugs/checkpoints/initial_file_alone_stops_checkpoints.sh`.

## Symptom

A model first writes one restart file alone, and then always 0.5 s or more after a second one. Neither grows. The
attempt gets no further checkpoint, and the status has a warning.

## Cause

`CheckpointHistory::IsOutdated` refuses one state by the times of the writes, and the other by their order.

## Fix

Closed by `--checkpoint-commit` ([checkpoint-commit.md](../../checkpoint-commit.md)). Until then:

Open: no rule on the writes can be right. This model and that of `checkpoint_mixes_files_after_long_pause` write
`day.rst`, then `volume.rst` after 2.5 s, `day.rst` after 0.6 s, and so on. This one can be continued only after
`day.rst`, and the other only after `volume.rst`. Each rule was run on both:

| Rule | This model | The other |
|---|---|---|
| Release 0.3.0: wait for a quiet time | Continues | Wrong answer |
| The longer pause is the computation, without any other rule | Continues | Wrong answer |
| Store nothing if times and order disagree (kept) | Starts again | Right answer |

Checking which file a continued attempt writes first fails for a model that repeats its initial write.

A later attempt passed this script, and was undone (`checkpoints/checkpoint_lacks_row_of_growing_file`).

To avoid it: write all restart files at the start, or none.

## Cost

None.
