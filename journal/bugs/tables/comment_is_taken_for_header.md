# Comment is taken for header

Class: wrong answer. Found by: a trial (file formats).
Test: `tests/cases/bugs/tables/comment_is_taken_for_header.sh`.

## Symptom

Promise: comments and titles are skipped, and ambiguous text is refused.

Expected: a comment that mentions a column's name does not change which column is read.

Observed: above the header "# time stage Q", the comment "# Q in m3/s" makes column=Q save the times. In a table, "#
Varies n and k" gives the model other columns as {k} and {n}. Both end with exit status 0. Above a header without "#",
such a comment makes every member fail, or the table is refused.

## Cause

DetectLayout in src/table/input/record_reader.cc scores any line by the names that it has, "seed" included, and by the
lines of equal width below it. The first line wins a tie. Confirmed by the control.

## Fix

A line of words is preferred to a comment with the same names. Two comments that give different columns are refused.
`seed`, `unit_id` and numbers identify the header only if no other name does.

## Cost

A file with two such comments needs `--header-line`, `skip` or a column number.
