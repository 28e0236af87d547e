# Double member changes exceedance of float members

Class: wrong answer. Found by: the review of release 0.5.0.
Test: `tests/cases/bugs/summaries/double_member_changes_exceedance_of_float_members.sh`.

## Symptom

One member with doubles made the others' 0.1 exceed 0.1, but only for a field at the master.

## Cause

The threshold was rounded for the widest type.

## Fix

It is rounded for each member's own, as at the sites.

## Cost

A run with both types is read once more.
