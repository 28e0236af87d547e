# Hard link to input ends run

Class: other. Found by: a trial (files of members).
Test: `tests/cases/bugs/files/hard_link_to_input_ends_run.sh`.

## Symptom

The table is sorted by basin. The wrapper makes a hard link to the basin's forcing file, as `cp -al` does, and archives
its output in a file of its own. Nobody changes a file.

Expected: status 0, with every member saved.

Observed: status 2 at the first members of the second basin, for "the new file" that is older than the run. Repeating
the command is refused in the same way. A chmod or chgrp of the data during the run has the same effect.

## Cause

link(2) updates the file's change time. InputFileMonitor::FindReplacement takes a later change time than the run's start
for a new file, and a unit with side effects cannot be repeated for a check.

## Fix

A change time counts toward a file's age only up to the modification time of its directory, which a rename or a creation
sets, and `chmod` or `ln` does not. A directory whose entries have also changed still makes the file look new.

## Cost

None.
