# Added input option discards results

Class: lost data. Found by: a trial (operator tools).
Test: `tests/cases/bugs/revisions/added_input_option_discards_results.sh`.

## Symptom

After a run, the user adds rows and gives every member one more file with --input. The resume is refused, with the
advice "--accept-changes to keep them", and the user follows it.

Expected: the 6 saved results are kept, or the refusal says that --accept-changes computes them again.

Observed: status 0, and every saved result is discarded and recomputed, without a question. Another TARGET does the
same.

## Cause

The launcher's refusal in InstallTableJob (table/member/table_resume.cc) mentions a recomputation only for changed rows.
With --input, the master keeps the input hashes across the revision (recomputes_changed_inputs), all of them differ, and
ExperimentGuard::HandleChangedInputs discards their units.

## Fix

If the members keep their earlier --input files, the new revision forgets the input hashes, and only rows whose files
have changed run again. Otherwise the refusal says that every row runs again.

## Cost

None measured.
