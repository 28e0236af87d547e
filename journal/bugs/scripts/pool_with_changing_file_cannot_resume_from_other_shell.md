# Pool with changing file cannot resume from other shell

Class: other. Found by: tester, users' scripts.
Test: `tests/cases/bugs/scripts/pool_with_changing_file_cannot_resume_from_other_shell.sh`.

## Symptom

A script rewrites a data file before each call of its Pool. A resume with one more environment variable is refused.

## Cause

The resume's check repeated the first call's unit on the file's latest version.

## Fix

A Pool's saved units are no reference once a file that they have read has other contents (`ContextService::LoadReference`).
A rewrite between that test and the repetition can still refuse the resume.

## Cost

Such a resume is not checked, as in release 0.3.0. Another site is then compared with a checked worker.
