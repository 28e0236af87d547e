# Takeover ignores missing master file

Class: wrong answer. Found by: a trial (result log and takeover).
Test: `tests/cases/bugs/takeover/takeover_ignores_missing_master_file.sh`.

## Symptom

The master of a calibration reads an optional settings file, which only the origin has. Its process hangs, and a replica
takes over.

Expected: the job has the 8 rounds of its settings, or ends with a nonzero status.

Observed: status 0 and no message, after the program's default of 3 rounds.

## Cause

InputFileGuard::ListChangedFiles in ensemble/master/input_file_guard.cc looks for removed files only in the records of
sites (`!record.site.empty()`), and IsChanged is false for a missing one. A file that the master has read may so vanish
unnoticed.

## Fix

A data file that a master of the revision has read, and that is missing on the host of a later one, is a difference.
That master is refused, and another holder is tried.

## Cost

A resume after the removal of such a file needs --accept-changes.
