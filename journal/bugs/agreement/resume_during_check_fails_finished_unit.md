# Resume during check fails finished unit

Class: other. Found by: work on the code (master).
Test: `tests/cases/bugs/agreement/resume_during_check_fails_finished_unit.sh`.

## Symptom

Members refuse to replace their reports. The job is cancelled while a site's check repeats a finished member. The resume
has status 1, with 59 of 60 members saved.

## Cause

The member is unsaved, and its repetition may have damaged its files, so the resume runs it again.

## Fix

A repetition passes the unit's [fence](../../fences.md), so the log shows whether it has touched the files. If not, the held result is saved.

The case failed again once batches carried a fence epoch. The codec dropped that field, so such a batch failed its checksum when it was
read from a spool, and crossed links only uncompressed. The frame now has the epoch, behind a flag that older spools never set.

A restarted master also takes a site that starts late to hold the repeated unit, even if no later unit is saved.

## Cost

None.
