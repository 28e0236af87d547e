# Pool with changing file cannot resume from other shell

Class: other. Found by: tester, users' scripts.
Test: `tests/cases/bugs/python/pool_with_changing_file_cannot_resume_from_other_shell.sh`.

## Symptom

A script rewrites a data file before each call of its Pool. A resume with one more environment variable is refused.

## Cause

The resume's check repeated the first call's unit on the file's latest version.

## Fix

Open. Taking no reference from units whose file has changed was tried. It let a differing site pass more often
(../python/pool_accepts_differing_site_while_data_file_changes.md), and is undone. To avoid it: pass the data as an argument.

## Cost

None.
