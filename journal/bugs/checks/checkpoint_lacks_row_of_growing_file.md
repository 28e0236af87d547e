# Checkpoint lacks row of growing file

Class: wrong answer. Found by: tester, site checks and histories.
Test: `tests/cases/bugs/checks/checkpoint_lacks_row_of_growing_file.sh`.

## Symptom

In each cycle, a model writes its restart file, and 3 s later appends the day's flow to its series. --checkpoint names
both. Its worker is killed between the two writes of day 3.

Expected: the saved volume is that of an undisturbed run.

Observed: checkpoint_mixes_versions_of_two_files with a series that is appended half a cycle after the restart file:
from the third cycle on, a checkpoint between the writes is stored, and a row is lost, status 0.

## Cause

checkpoint_history.cc, IsOutdated: exempts a file that has always grown (27401084); an earlier build fails too.

## Fix

Open: a correct model that writes an initial restart file, and then appends to its output before each further one, makes
the same writes. Taking the order of the first writes as that of a version was tried, and left that model without
checkpoints (`initial_restart_file_stops_checkpoints`).

To avoid it: append to the output immediately before writing the restart file.

## Cost

None.
