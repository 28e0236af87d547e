# Overwritten linked output fails member

Class: other. Found by: a trial (everyday use).
Test: `tests/cases/bugs/files/overwritten_linked_output_fails_member.sh`.

## Symptom

A Fortran model overwrites an old output without `O_TRUNC`. The member fails as having appended, if the old contents are
a prefix of the new ones.

## Cause

Only `O_TRUNC` counted as overwriting.

## Fix

A first write at offset 0 counts too; see tables/rewritten_linked_output_keeps_old_rows.

## Cost

See there.
