# Resume with side effects accepts new marker

Class: wrong answer. Found by: developer, master.
Test: `tests/cases/bugs/known/resume_with_side_effects_accepts_new_marker.sh`.

## Symptom

Members with side effects test whether a file exists, which the user creates before a resume. The run had status 0, and
14 of 20 results had found the file.

## Cause

A changed test or listing is checked by repeating a saved unit, which side effects forbid.

## Fix

An empty regular file matters only by existing. If earlier units have missed it, the job has not written it, and it was created
between two launches, it now counts like an edited input: the resume ends with status 2, and saves no result that has found it.

Other changes of tested paths stay unchecked, since ordinary work makes them (resume_with_side_effects_accepts_own_markers.sh):
a new directory or log, a file that the user removes before a retry, and a marker that appears during the run, which another
site's unit may have created.

## Cost

A harmless marker, such as `verbose`, is refused too. `--accept-changes` continues with the saved results.
