# Resume with side effects accepts new marker

Class: wrong answer. Found by: work on the code (master).
Test: `tests/cases/bugs/agreement/resume_with_side_effects_accepts_new_marker.sh`.

## Symptom

Members with side effects test whether a file exists, which the user creates before a resume. The run had status 0, and
14 of 20 results had found the file.

## Cause

A changed test or listing is checked by repeating a saved unit, which side effects forbid.

## Fix

A tested path that appears is another input, unless the journal of the job's own paths has it
(../../data-files-are-inputs.md).

Why 0.4.0 left it open: a resume was refused if it found an empty file that earlier units had missed, and that was created between two launches.
That was undone: it also ended correct jobs whose own members had created the file
(../agreement/marker_of_other_site_ends_job_after_master_crash.md). Nothing durable records who has created a tested file.

## Cost

None.
