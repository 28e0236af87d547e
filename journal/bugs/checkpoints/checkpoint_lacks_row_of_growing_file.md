# Checkpoint lacks row of growing file

Class: wrong answer. Found by: a trial (site checks and histories).
Test: `tests/cases/bugs/checkpoints/checkpoint_lacks_row_of_growing_file.sh`.

## Symptom

In each cycle, a model writes its restart file, and 3 s later appends the day's flow to its series. --checkpoint names
both. Its worker is killed between the two writes of day 3.

Expected: the saved volume is that of an undisturbed run.

Observed: checkpoint_mixes_versions_of_two_files with a series that is appended half a cycle after the restart file:
from the third cycle on, a checkpoint between the writes is stored, and a row is lost, status 0.

## Cause

checkpoint_history.cc, IsOutdated: exempts a file that has always grown (27401084); an earlier build fails too.

## Fix

Closed by `--checkpoint-commit` ([checkpoint-commit.md](../../checkpoint-commit.md)). Until then:

Open: no rule on the writes can be right. The model of `initial_restart_file_stops_checkpoints` makes the same ones: a
restart file, a row after a long pause, a restart file after a short one. It can be continued only after the restart
file, and this model only after the row. Following the order of the first writes was tried, and left that model without
checkpoints. Taking the longer pause for the computation was tried, and fails this script.

Letting the continued attempt decide was built, and undone. An ambiguous set was stored one version late, and discarded if the
continued attempt wrote the files in another order. A first checkpoint was discarded if its second version added a file, and
several closes of one file counted as one version. That passed this script and three others. But of 80 random models with two
files, each interrupted six times, 27 still had a wrong result, against 32 before. It also caused five regressions, whose scripts
are in `restarts/`.

To avoid it: append to the output immediately before writing the restart file.

## Cost

None.
