# Rebuild during first attempt mixes programs

Class: wrong answer. Found by: a trial (recovery).
Test: `tests/cases/bugs/revisions/rebuild_during_first_attempt_mixes_programs.sh`.

## Symptom

A solver and a postprocessor are reinstalled while the first members are in the solver. They are saved with the old
solver and the new postprocessor, with status 0.

## Cause

`InstalledCode::EndAttempt` looked for a later build only of files that had changed before the attempt.

## Fix

If an attempt has used code that is later than another file that it has used, that file is compared again.

## Cost

Such members fail until the old build is restored, or a revision begins.
