# Added C worker with other file ends run

Class: other. Found by: work on the code (master).
Test: `tests/cases/bugs/files/added_c_worker_with_other_file_ends_run.sh`.

## Symptom

A C model reads rain.txt. The user adds a worker with `metacomm worker`, from a directory with an outdated copy of it.
Nothing that the job started with has changed.

Expected: the added worker is turned away, and every unit is saved.

Observed: the run ends early with status 2.

## Cause

A C worker presents no data file at its admission. The other digest in its first batch counts as an edit of the site's
file.

## Fix

If an added worker has another working directory than its site's configured workers, another version of a file is no
edit. Its batch is discarded, and the added workers in such directories of its host are turned away. The run still ends
if the added worker is the first to read the file.

## Cost

Correct added workers in a third directory of that host are turned away too.
