# Aligned column after non ascii name is refused

Class: other. Found by: a trial (clients and formats).
Test: `tests/cases/bugs/tables/aligned_column_after_non_ascii_name_is_refused.sh`.

## Symptom

A model prints four right-aligned columns of 10 characters, as in tables/aligned_column_is_refused_as_ambiguous.sh. The
first name has a degree sign, which takes two bytes. Alignment is tested in bytes, so the members with the largest
volumes fail: "has names and values with spaces".

Expected: exit status 0, and the discharges of all members, as in 0.3.0.

## Cause

AreWordsAligned compared offsets in bytes.

## Fix

It accepts offsets in bytes or in UTF-8 characters.

## Cost

None.
