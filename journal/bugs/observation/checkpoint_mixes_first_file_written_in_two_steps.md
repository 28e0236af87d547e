# Checkpoint mixes first file written in two steps

Class: wrong answer. Found by: tester, member files.
Test: `tests/cases/bugs/observation/checkpoint_mixes_first_file_written_in_two_steps.sh`.

## Symptom

A model closes the first of its two restart files twice per version. Its worker is killed over 5 s later, before the
second file. The member continues from the mixed state, with status 0.

## Cause

`CheckpointHistory::IsOutdated` exempts a file that is written less often than the newer one.

## Fix

A file that has followed several writes of another is outdated while the other has been written at most as often again, and
those writes span at most two thirds of the pause before them. A model that writes its restart file at each step, and its output
less often, spaces its writes evenly. Also tested by `CheckpointHistoryTest.FirstFileMayBeClosedTwice`.

The rule needs earlier writes of the same attempt, so it does not cover the first version of a continued one.

## Cost

None known.
