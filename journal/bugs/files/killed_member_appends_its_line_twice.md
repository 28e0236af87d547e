# Killed member appends its line twice

Class: wrong answer. Found by: a tester (known bugs).
Test: `tests/cases/bugs/files/killed_member_appends_its_line_twice.sh`.

## Symptom

A member appends its result to a common file, is killed, and runs again. The file has the line twice.

## Cause

An append is neither undone nor held back.

## Fix

Open. No call tells such a file from a log. Holding appends back until the result is saved would hide every progress log
while its member runs, and a nonzero status would fail each job that has a log and loses a worker. A line cannot be removed
while others append. To avoid it: declare the value as an output.

## Cost

None.
