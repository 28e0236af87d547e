# Check extends file opened for update

Class: damaged file. Found by: work on the code.
Test: `tests/cases/bugs/agreement/check_extends_file_opened_for_update.sh`.

## Symptom

A member extends its file through `O_RDWR`, as Fortran does. A check's repetition would add its line again.

## Cause

As in check_appends_to_file_of_saved_member.md.

## Fix

The same.

## Cost

No further one.
