# Field ending in job is not compared

Class: wrong answer. Found by: a trial (core and histories).
Test: `tests/cases/bugs/agreement/field_ending_in_job_is_not_compared.sh`.

## Symptom

A queueing model saves the columns wait_per_job and arrival_rate. A variable doubles the first at site away.

Expected: status 2.

Observed: A float column wait_per_job that a site doubles is not compared: status 0, 28 of 60 wrong, no warning (0.3.0:
status 0 with a warning).

## Cause

fe47556e added 'job' to kMetadataParts (result_text.cc); IsMetadataLabel applies it to non-integer values too.

## Fix

A field that is named like a job, host, process or thread is metadata only if it has no fraction, and no label with
"per" is.

## Cost

None.
