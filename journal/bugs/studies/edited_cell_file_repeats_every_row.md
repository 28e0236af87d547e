# An edited file of a cell repeats every row

Class: other. Found by: a tester of release 0.5.0.
Test: `tests/cases/bugs/studies/edited_cell_file_repeats_every_row.sh`.

## Symptom

The refusal said that "those units run again", but `--accept-changes` repeated the stage.

## Cause

The observer reports the file as data of the stage, and a changed one marked the whole stage, although the hash of the row covers it.

## Fix

A worker marks such a use with `StageFileIndex::kRowUseStamp`. A file that has only those uses discards no stage.

## Cost

Results of release 0.5.0 lack the mark, so their stage still runs again as a whole.
