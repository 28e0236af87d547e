# Accepted edit hides other library

Class: wrong answer. Found by: a trial (studies).
Test: `tests/cases/bugs/studies/accepted_edit_hides_other_library.sh`.

## Symptom

After a study has ended, the user loads another version of the model's library, which changes LD_LIBRARY_PATH. The user
also adds a summary and two rows, and repeats the command with --append --accept-changes. The old rows keep the old
library's results and the new rows get the new one's. The summary mixes them, with status 0. Without the new summary,
the same command repeats the stage.

## Cause

A revision kept the results of unchanged stages, and trusted its first context.

## Fix

If a stage loads a library with the name of a kept one and other contents, it has changed.

## Cost

The stage is computed again, also if the new library gives the same results.
