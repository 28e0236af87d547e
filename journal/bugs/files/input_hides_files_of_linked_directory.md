# Input hides files of linked directory

Class: wrong answer. Found by: a trial (site checks and histories).
Test: `tests/cases/bugs/files/input_hides_files_of_linked_directory.sh`.

## Symptom

The shared input has the link model/data -> ../data. That directory has roughness.txt, for which the model has a
default. --input gives each member one further file, data/storm.txt.

Expected: the member finds model/data/roughness.txt, as in a serial run; or a refusal.

Observed: model/data -> ../data in a shared input, and --input adds one file data/storm.txt: all other files of that
directory are no longer staged, so a model with a default gives wrong values with status 0.

## Cause

scratch_directory.cc, AddLinks (9312f167): is_own_directory holds for any --input file below the destination, and skips
the test for hidden files.

## Fix

Only a directory that an `--input` gives as a whole keeps such a link.

## Cost

None.
