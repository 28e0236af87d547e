# Retry disables resume check

Class: wrong answer. Found by: a trial (operator tools).
Test: `tests/cases/bugs/revisions/retry_disables_resume_check.sh`.

## Symptom

A job of 200 units is complete. The user gives `retry --units 0-99`, as in docs/revisions.md, and resumes in a shell in
which RAIN_SCALE, which the model reads, has another value.

Expected: status 2, "does not reproduce a saved result".

Observed: status 0 without a warning. Revision 1 has 100 results of each value, and `verify` says OK.

## Cause

ContextHistory in result_log/state/context_history.cc keeps only the first 64 saved units as references, and
ApplyGeneration does not replace those that a retry discards. SelectReferenceContext in
ensemble/master/contexts/context_checker.cc then takes the resume's context for the reference, unchecked.

## Fix

SelectReferenceUnits falls back on the revision's other undisputed results. If a retry has discarded them all, the
contexts that were trusted are checked against the new reference.

## Cost

None.
