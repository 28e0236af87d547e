# Member inputs with same time are not compared

Class: wrong answer. Found by: a trial (known bugs).
Test: `tests/cases/bugs/files/member_inputs_with_same_time_are_not_compared.sh`.

## Symptom

During a run, the files of --input are replaced by others of the same size and modification time, as from an archive
with fixed times.

Expected: every result has the first version's value, or the job has a nonzero status.

Observed: status 0 without a warning, with the values of both versions in one revision.

## Cause

The master compares only the size and modification time of such a file before it sends it.

## Fix

The stamp of an `--input` has the contents of its files. A master that starts from an older `table.bin` keeps the old
stamps.

## Cost

Each start reads every `--input` file once.
