# Blocks with different headers are joined

Class: wrong answer. Found by: a trial (formats).
Test: `BlocksAreJoinedOnlyUnderEqualHeaders` in `src/table/output/text/text_reader_test.cc`.

## Symptom

A file has a block under `# time Q`, and another under `# time H`. With `column=Q`, the stages were saved as flows.

## Cause

Every comment below the header was ignored.

## Fix

A later comment that repeats the header's other names, with another word in the selected column, fails the member.

## Cost

A file with a commented header is scanned once more.
