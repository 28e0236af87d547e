# Upgraded run ignores parsed argument

Class: wrong answer. Found by: developer, clients.
Test: `tests/cases/bugs/calls/upgraded_run_ignores_parsed_argument.sh`.

## Symptom

Release 0.3.0 ran this script with the argument 2, which the function parses itself. It is run again with 3.

Expected: [1, 4], or a refusal.

## Cause

Results of release 0.3.0 do not record that their unit has parsed the command line. The script's check repeats only one
row.

## Fix

Open: the stored results lack the information. A digest for all code that names `parse_args` was tried, and refused
correct resumes (interfaces/unused_argument_parser_refuses_resume).

To avoid it: use a new output directory for other arguments.

## Cost

None.
