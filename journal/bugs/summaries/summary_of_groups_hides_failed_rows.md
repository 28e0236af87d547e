# Summary of groups hides failed rows

Class: wrong answer. Found by: a tester.
Test: `tests/cases/bugs/summaries/summary_of_groups_hides_failed_rows.sh`.

## Symptom

With `allow_failures`, a year's total lacked its largest event, and the summary of the totals neither listed nor warned of anything.

## Cause

A summary knew only the states of its own stage's rows, and a group with one passing row is saved.

## Fix

`StudyState::ListIncompleteMembers` follows such groups through all later stages. The summary lists them in `incomplete_row`, and the run warns.

## Cost

With `allow_failures`, one pass over the rows for each summary and stage view.
