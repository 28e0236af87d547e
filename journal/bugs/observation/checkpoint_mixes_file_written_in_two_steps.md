# Checkpoint mixes file written in two steps

Class: wrong answer. Found by: tester, member files.
Test: `tests/cases/bugs/observation/checkpoint_mixes_file_written_in_two_steps.sh`.

## Symptom

A model's restart state has two files. It writes the second, and reopens it to append a trailer. On day 3 its worker is
killed between the two files, 9 s after the first.

Expected: the saved volume is that of an undisturbed run.

Observed: Other form of checkpoint_mixes_versions_of_two_files: status 0 with a wrong volume if either file is closed
twice per version, if only the first file is also written on day 0, or if versions come faster than the poll.

## Cause

checkpoint_history.cc IsOutdated: counts that differ turn the rule off, and previous_time is that of the same version's
first close.

## Fix

Open: files that are closed unequally often have no versions that can be paired from outside. The same writes come from
a correct model with a log that it appends to before and after its restart file, or with an initial restart file. Two
stricter rules were tried, and left such models without any checkpoint (`stages_get_no_checkpoint`,
`initial_restart_file_stops_checkpoints`). Only the model knows which of its states can be continued.

To avoid it: write the files of one state within 5 s, or under temporary names that are then renamed one after the
other.

## Cost

None.
