# Takeover disables file check

Class: wrong answer. Found by: a trial (result log and takeover).
Test: `tests/cases/bugs/takeover/takeover_disables_file_check.sh`.

## Symptom

Members read the latest file of a directory. The master's process hangs, and a replica takes over. The user then adds a
newer file. The shell in which the job was started has one variable that an ssh login lacks.

Expected: the run ends with status 2, as it does without the takeover, or all results come from one file.

Observed: status 0 and no warning. The results mix both files.

## Cause

ContextChecker::RevokeTrust in ensemble/master/contexts/context_checker.cc skips each context whose
master_environment_id is not that of this master. The replica's master has other variables than the origin's, and only
AdmitContext updates that id, which no worker asks for after a takeover. So HandleChangedPath and HandleChangedListing
do nothing any more.

## Fix

A changed path or listing revokes every trusted context of the site, whichever master has admitted it. A revoked context
is checked once it delivers a result.

## Cost

None.
