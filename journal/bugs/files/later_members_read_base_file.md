# Later members read base file

Class: wrong answer. Found by: a trial (known bugs).
Test: `tests/cases/bugs/files/later_members_read_base_file.sh`.

## Symptom

The model reads parameters.txt in the directory of its scenario. The template fills only that of the first scenario, so
the members of the second read the base file.

Expected: no member is saved with the base file's value, or the job has a nonzero status.

Observed: status 0, and every member of the second scenario has the base value.

## Cause

MemberRunner::CheckInputUse in table/member/member_runner.cc stops checking after one member passes.

## Fix

Every successful attempt is checked for a file of the same name as an unread template.

## Cost

A few set lookups for each member.
