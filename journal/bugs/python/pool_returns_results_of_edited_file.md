# Pool returns results of edited file

Class: wrong answer. Found by: a trial (Python client).
Test: `tests/cases/bugs/python/pool_returns_results_of_edited_file.sh`.

## Symptom

A Pool's function reads rain.txt. After the run, the user edits the file, and runs the script for other members, some of
which the first run had too.

Expected: the results of the new file, or a refusal.

Observed: no error or warning, but the repeated members have the results of the old file.

## Cause

CallFiles::ListChangedFiles checks only the file records whose first unit is claimed. The log names a file once, for the
first unit that reads it, which this script does not repeat.

## Fix

A claim compares the logged version of each file that was current for its unit, whichever unit read it first.

## Cost

The script keeps the logged files that it has not compared in memory.
