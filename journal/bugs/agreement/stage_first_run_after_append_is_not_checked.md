# Stage first run after append is not checked

Class: wrong answer. Found by: a trial (stores and studies).
Test: `tests/cases/bugs/agreement/stage_first_run_after_append_is_not_checked.sh`.

## Symptom

A study's second stage starts a model through a wrapper script, and the second site's build of that model gives 50%
more. In the first run, no row passes that stage's `where`. Rows are then appended that do. Both sites compute them
together, and the run has status 0 without any warning, although the rows mix both builds.

## Cause

A context that had shown no difference agreed at the end of a run, although it had not run every stage.

## Fix

It agrees only in the stages that its site has run.

## Cost

None.
