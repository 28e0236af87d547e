# Job id refuses unobserved resume

Class: other. Found by: a trial (revisions and the site check).
Test: `tests/cases/bugs/agreement/job_id_refuses_unobserved_resume.sh`.

## Symptom

A job of one unobserved site runs inside a batch job. Each member prints its result and the batch job's id. The user
resumes it in the next batch job, with the same command and files. Only JOB_ID differs, which is no part of a context.
CONTROL=1 resumes with the same JOB_ID.

Expected: status 0.

Observed: status 2, "does not reproduce a saved result ... It differs in any file that its units read unobserved". There
is nothing to restore, so every later resume is refused too.

## Cause

RevokeUnobservedContext checks every launch, and kMetadataParts in result_text.cc has neither "job" nor "rank". An
integer that is constant within a launch passes all repetitions, and so counts as a changed result.

## Fix

A resume repeats no saved unit at an unobserved master's site. A job id is metadata.

## Cost

Not measured.
