# Input of private group is copied for primary group

Class: security. Found by: a tester of the fixes (members).
Test: `tests/cases/bugs/privacy/input_of_private_group_is_copied_for_primary_group.sh`.

## Symptom

Inputs that only one group may read get copies for the user's primary group.

## Cause

The group's permission bits were copied without the group.

## Fix

A copy has them only if it gets the same group.

## Cost

None.
