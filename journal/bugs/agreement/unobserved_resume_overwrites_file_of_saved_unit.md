# Unobserved resume overwrites file of saved unit

Class: lost data. Found by: a trial (revisions and the site check).
Test: `tests/cases/bugs/agreement/unobserved_resume_overwrites_file_of_saved_unit.sh`.

## Symptom

A job of one site runs with observe = false. Each member of a stochastic model leaves its map in maps/UNIT_ID.txt, and
prints its depth. The user cancels the job, and resumes it with the same command, files and variables. CONTROL=1 sets
observe = true.

Expected: every map belongs to its member's saved result, as in release 0.3.0.

Observed: status 0, and the map of a unit that was saved before the cancellation is that of another execution.

## Cause

RevokeUnobservedContext makes the context pending in every launch, and NeedsUnsavedUnit is false for a resume. So a
saved unit runs again, and its saved result stays.

## Fix

A resume repeats no saved unit at an unobserved master's site.

## Cost

Not measured.
