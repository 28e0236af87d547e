# Clean build ends job that searches PATH

Class: false refusal. Found by: independent trial.
Test: `tests/cases/bugs/revisions/clean_build_ends_job_that_searches_path.sh`.

## Symptom

A bash wrapper finds the model in `PATH`, or Python a package in `PYTHONPATH`. `rm -r build` ends the running job with
"the removed file build/bin/model", although the snapshot has a copy.

## Cause

Both test the path three times or more, so it counts as polled, and its state is read again at the end of the attempt.
That read bypassed the snapshot.

## Fix

A tested path whose change the snapshot hides is not reported (`CodeView::IsCodeSearch`).

## Cost

A lookup in the snapshot for each missing path that an attempt has tested.
