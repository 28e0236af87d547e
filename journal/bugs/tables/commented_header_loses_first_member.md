# Commented header loses first member

Class: wrong answer. Found by: a trial (fixes of parsers).
Test: `tests/cases/bugs/tables/commented_header_loses_first_member.sh`.

## Symptom

A table has its header in a comment, as numpy.savetxt writes it. Its first row has only words, and a later row has a
number. The command uses only {unit_id}. CONTROL=1 has a number in the first row too.

Expected: three members, as in 0.3.0, or a refusal.

Observed: status 0 without a warning, and two members. The first row names the columns, and each id has the next row.

## Cause

ResolveCommentedHeader in record_reader.cc prefers a row without numbers if any later row has one.

## Fix

Without a used name, words below a comment of their width are the header only if they are several and all above numbers.
If only some are above numbers, the table is refused.

## Cost

Such a table needs `--header-line`.
