# Resume after hard linked backup drops group

Class: other. Found by: a trial (operator tools).
Test: `tests/cases/bugs/takeover/resume_after_hard_linked_backup_drops_group.sh`.

## Symptom

After `chgrp -R` and `cp -al`, a resume gives the log's files the user's primary group, so a colleague cannot read them.

## Cause

`BreakHardLink` copied only the mode.

## Fix

It also copies the owner, the group and the ACL, as far as the user may.

## Cost

None.
