# Overflow row is dropped from table aligned with tabs

Class: wrong answer. Found by: a trial (adoption and text outputs).
Test: `tests/cases/bugs/tables/overflow_row_is_dropped_from_table_aligned_with_tabs.sh`.

## Symptom

A text output aligns its columns with one or two tabs. The volume of its second row has overflowed to "########". The
layout with the delimiter tab is refused. The next layout splits at any white space, where the check for an overflow is
now skipped, so the row is a comment, and the flood's peak is dropped without a message.

Expected: the flows 1.5 90.5 3.5, or a failure (docs/internals/tables.md: "###" before a tab, in a line with a number,
fails).

## Cause

A table that is padded with tabs is split at whitespace, where the test for an overflow did not apply.

## Fix

It applies there if a tab and a number follow the `#`.

## Cost

None.
