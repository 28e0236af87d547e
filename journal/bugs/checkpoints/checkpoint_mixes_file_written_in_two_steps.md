# Checkpoint mixes file written in two steps

Class: wrong answer. Found by: a trial (member files).
Test: `tests/cases/bugs/checkpoints/checkpoint_mixes_file_written_in_two_steps.sh`.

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

A file that was written more often than the newer one is no longer exempt.
`checkpoint_mixes_first_file_written_in_two_steps` has the form that remains.

## Cost

A file that the model stops writing costs one checkpoint.
