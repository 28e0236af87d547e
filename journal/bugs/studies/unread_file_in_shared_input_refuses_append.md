# Unread file in shared_input refuses an append

Class: other. Found by: a tester of release 0.5.0.
Test: `tests/cases/bugs/studies/unread_file_in_shared_input_refuses_append.sh`.

## Symptom

A file that a GIS had left in a shared directory refused `--append`, with a message that did not name it.

## Cause

A stage's checksum covers all its shared inputs.

## Fix

The refusal names the file.

## Cost

None known.
