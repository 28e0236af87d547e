# Resume during check fails finished unit

Class: other. Found by: developer, master.
Test: `tests/cases/bugs/agreement/resume_during_check_fails_finished_unit.sh`.

## Symptom

Members refuse to replace their reports. The job is cancelled while a site's check repeats a finished member. The resume
has status 1, with 59 of 60 members saved.

## Cause

The member is unsaved, and its repetition may have damaged its files, so the resume runs it again.

## Fix

Open: a killed repetition reports nothing, so saving the first result could keep a truncated file. Any member of this
model that is cancelled after it has created its report fails in the same way.

To avoid it: remove the member's report, and retry it.

## Cost

None.
