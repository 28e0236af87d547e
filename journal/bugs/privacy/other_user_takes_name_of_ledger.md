# Other user takes name of ledger

Class: security. Found by: a tester (members).
Test: `tests/cases/bugs/privacy/other_user_takes_name_of_ledger.sh`.

## Symptom

Another user creates the resource ledger's file in `/dev/shm`, and no member can start.

## Cause

The name was fixed, and the owner was not checked.

## Fix

The name ends with a number. Workers use the user's existing file, or else the first free number. A file gets its first claim
only if the user has no second one.

## Cost

Up to two listings of `/dev/shm` for each claim.
