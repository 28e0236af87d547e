# Renamed directory gives other units values

Class: wrong answer. Found by: a trial (known bugs).
Test: `tests/cases/bugs/files/renamed_directory_gives_other_units_values.sh`.

## Symptom

Each member prepares a directory in its scratch directory, removes the one that the model reads, and renames its own to
that name.

Expected: every result is that of its own row, or the job has a nonzero status.

Observed: status 0, and members save another member's value.

## Cause

FileRules::RenameFile in ensemble/observer/file_rules.cc records as written only those files of a directory that were
already outputs. The removal marks the path, so the read is neither an input nor a read-back.

## Fix

The rename of a directory applies the rules to each file in it.

## Cost

One digest for each of those files.
