# Second summary replaces saved rows

Class: lost data. Found by: a tester of release 0.5.0.
Test: `tests/cases/bugs/summaries/second_summary_replaces_saved_rows.sh`.

## Symptom

With two summaries of one temporary field, a cut replaced rows that an export had shown as saved.

## Cause

The search for provisional members assumed that a member which one summary lacks is in no partial at the master.

## Fix

The search follows each provisional member to its partial in every summary, and only then does the master log a result as final.

## Cost

None known.
