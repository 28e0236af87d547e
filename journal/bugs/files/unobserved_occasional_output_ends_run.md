# Unobserved occasional output ends run

Class: other. Found by: work on the code (members).
Test: `tests/cases/bugs/files/unobserved_occasional_output_ends_run.sh`.

## Symptom

With observe = false, every fifth member copies its output over latest.txt, which the script names by its absolute path.
No member reads that file.

Expected: status 0, and every member is saved.

Observed: status 2, for a modified input. Release 0.3.0 completes this run.

## Cause

table/member/presumed_inputs.cc takes each absolute path in a script for an input, unless it follows `>` or `tee`,
changes during the first attempt, or only grows.

## Fix

The last operand of `cp` or `mv` names no input. A file that the script also names elsewhere still is one, as
`test_edit_of_a_file_that_an_unobserved_member_copies_is_refused` shows. Other ways of writing remain: see
files/unobserved_output_in_variable_ends_run.

## Cost

None.
