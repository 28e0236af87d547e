# Added send program refuses same script

Class: other. Found by: a trial (operator tools).
Test: `tests/cases/bugs/clusters/added_send_program_refuses_same_script.sh`.

## Symptom

Each member of a table run archives a file. The user turns on send_program, which sends a script that is identical to
the site's own, and appends rows.

Expected: "the configuration may change freely", so all 20 members are saved.

Observed: Turning on send_program between runs is refused with status 2 ('the new file file .metacomm-scripts/0/model')
although the script is identical, if members have side effects.

## Cause

a staged script is identified by its target path (DescribeStagedFile), which changes with its location.

## Fix

A staged file with the name and contents of one that is no longer read replaces nothing.

## Cost

None.
