# Edited site program is ignored by a resume

Class: wrong answer. Found by: a tester of release 0.5.0.
Test: `tests/cases/bugs/studies/edited_site_program_is_ignored_by_resume.sh`.

## Symptom

A resume of a complete study had status 0 after an edit of a stage's `program`.

## Cause

Only the admission of a worker compared it, and such a resume admits none.

## Fix

The launch compares it with the logged study, for each site that has had a worker.

## Cost

None known.
