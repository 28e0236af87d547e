# Resume disables file check

Class: wrong answer. Found by: a trial (result log and takeover).
Test: `tests/cases/bugs/takeover/resume_disables_file_check.sh`.

## Symptom

With no fault: members at an ssh site read the latest file of a directory. The job is cancelled, a newer file is added,
and the job is resumed from a shell that has one more variable. The workers' variables do not change.

Expected: the resume ends with status 2, as it does from the same shell, or all results come from one file.

Observed: status 0, and no warning. The results mix both files.

## Cause

As in takeover_disables_file_check.sh. The gateways admit the workers from their stored `admissions`, so the master
never calls AdmitContext, and the contexts keep the master_environment_id of the first launch.

## Fix

A changed path or listing revokes every trusted context of the site, whichever master has admitted it. A revoked context
is checked once it delivers a result.

## Cost

None.
