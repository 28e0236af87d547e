# Cell file replaced with older time is missed

Class: wrong answer. Found by: a trial (files of members).
Test: `tests/cases/bugs/files/cell_file_replaced_with_older_time_is_missed.sh`.

## Symptom

The cells name the rainfall file. During the run, the user replaces it with a corrected file from the day before, by mv.
`cp -p`, `rsync -a`, `tar x` and `unzip` also keep the earlier modification time.

Expected: the later members fail or the run is refused, and no saved result has the corrected rainfall.

Observed: status 0 without a warning, with results from both files.

## Cause

PinnedFiles::IsModified compares the earlier of the modification and change times with the time at which the host's
first worker started. Nothing compares the contents during a run.

## Fix

Each copied file of a cell that the member has read is reported as an ordinary input, so the master compares its
contents.

## Cost

One record in the log for each such file.
