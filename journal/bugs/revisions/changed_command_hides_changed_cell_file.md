# Changed command hides changed cell file

Class: wrong answer. Found by: a trial (operator tools).
Test: `tests/cases/bugs/revisions/changed_command_hides_changed_cell_file.sh`.

## Symptom

Cells name rainfall files. After the run, the user corrects one file, also adds an option to the command, and resumes
with --accept-changes.

Expected: the member of the corrected file runs again, as it does without the added option.

Observed: status 0, and the member keeps the result of the old file. No message names the file, and no later resume
notices it, because table.bin has its new checksum.

## Cause

FindRowsWithChangedFiles in table/member/table_resume.cc returns no row if the commands differ.

## Fix

If the command has changed, the files that the previous command's cells name are read again and compared.

## Cost

None measured.
