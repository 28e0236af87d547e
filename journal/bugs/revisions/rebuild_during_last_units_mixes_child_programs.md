# Rebuild during last units mixes child programs

Class: wrong answer. Found by: a trial (recovery).
Test: `tests/cases/bugs/revisions/rebuild_during_last_units_mixes_child_programs.sh`.

## Symptom

A solver and a postprocessor are reinstalled while all remaining units of `metacomm.map` are between the two. Their
results are of neither build, with status 0.

## Cause

As in revisions/running_unit_mixes_old_and_new_child_programs.

## Fix

See there.

## Cost

None.
