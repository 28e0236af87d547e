# Upgraded run ignores parsed argument

Class: wrong answer. Found by: work on the code (clients).
Test: `tests/cases/bugs/python/upgraded_run_ignores_parsed_argument.sh`.

## Symptom

Release 0.3.0 ran this script with the argument 2, which the function parses itself. It is run again with 3.

Expected: [1, 4], or a refusal.

## Cause

Results of release 0.3.0 do not record that their unit has parsed the command line. The script's check repeats only one
row.

## Fix

The stored call has the arguments of its script. If they differ, and the row that the script repeats really parses
`sys.argv`, the resume is refused. A digest for all code that names `parse_args` was tried earlier, and refused correct
resumes (python/unused_argument_parser_refuses_resume).

## Cost

A function that parses only in other rows than the repeated one, or
whose units cannot be repeated, is not noticed: the stored results lack the information.
