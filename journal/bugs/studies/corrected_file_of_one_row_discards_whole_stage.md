# The corrected file of one row discards its whole stage

Class: lost data. Found by: a tester of release 0.5.0.
Test: `tests/cases/bugs/studies/corrected_file_of_one_row_discards_whole_stage.sh`.

## Symptom

After one storm file was corrected, `--accept-changes` replaced all rows of a stochastic stage.

## Cause

The observer reports the file as data of the stage, and a changed one marked the whole stage, although the hash of the row covers it.

## Fix

A worker marks such a use with `StageFileIndex::kRowUseStamp`. A file that has only those uses discards no stage.

## Cost

Results of release 0.5.0 lack the mark, so their stage still runs again as a whole.
