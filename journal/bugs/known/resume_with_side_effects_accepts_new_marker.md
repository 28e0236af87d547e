# Resume with side effects accepts new marker

Class: wrong answer. Found by: developer, master.
Test: `tests/cases/bugs/known/resume_with_side_effects_accepts_new_marker.sh`.

## Symptom

Members with side effects test whether a file exists, which the user creates before a resume. The run had status 0, and
14 of 20 results had found the file.

## Cause

A changed test or listing is checked by repeating a saved unit, which side effects forbid.

## Fix

Open: an unsaved unit cannot run in the earlier context, since that would mean removing or restoring the user's files. A
marker `breach` and a marker `verbose` give the same observations, and need opposite verdicts.

To avoid it: pass such settings as arguments, or as the contents of a file.

## Cost

None.
