# Side effects hide added input

Class: wrong answer. Found by: a trial (known bugs).
Test: `tests/cases/bugs/files/side_effects_hide_added_input.sh`.

## Symptom

Each member sums the files of a glob, and leaves a report with its row in the name. The user adds a file between a
cancellation and the resume.

Expected: every result is that of the first set of files, or the resume has a nonzero status.

Observed: status 0, with the results of both sets in one revision.

## Cause

ContextChecker::HandleChangedListing ignores a site with side effects, and ensemble/master/input_file_guard.cc refuses a
new path only if a common input is no longer read.

## Fix

If no saved unit can be repeated because of side effects, a new file that a unit reads from a directory whose listing
has changed is a difference. Appended units are exempt.

## Cost

Such a run is refused also if the added file does not change the results. `--accept-changes` continues it.
