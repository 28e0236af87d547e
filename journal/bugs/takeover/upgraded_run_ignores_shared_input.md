# Upgraded run ignores shared input

Class: wrong answer. Found by: a trial (operator tools).
Test: `tests/cases/bugs/takeover/upgraded_run_ignores_shared_input.sh`.

## Symptom

A finished table run of release 0.2.0 is opened by repeating its command with this release. The user then edits a shared
input that every member has read, and appends rows. Needs METACOMM_0_2_0_PREFIX.

Expected: status 2, as without the repeated command, and as in release 0.2.0.

Observed: status 0, and revision 1 mixes results of both versions. --recompute in place of --append computes nothing.

## Cause

AddSharedInputDifferences in table/member/table_resume.cc compares all shared inputs only while observation_position is
0. The first master of this release appends an observation record although no member has run, and no record says which
shared inputs the old results have read. A run of 0.1.0 behaves alike.

## Fix

The master compares all shared inputs for as long as the revision has results of a release without the observer.

## Cost

None measured.
