# Link to enclosing directory refuses upgraded run

Class: other. Found by: work on the code (members).
Test: `test_input_with_a_link_to_an_enclosing_directory_resumes` in `tests/test_released_state.py`.

## Symptom

An input directory has a link such as `parent -> ..`. The resume of a run of release 0.3.0 is refused: for `--input`,
for a directory that a cell names, and for a shared input that members read through the link.

## Cause

That release followed the link 40 times, and stored the digests of all those files. `SelectTree` now stops at it.

## Fix

For a run of an earlier release, `--input` and cells follow the link as before. The logged name of a shared input is
resolved through the links.

## Cost

None for new runs.
