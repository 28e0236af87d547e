# Unobserved occasional output ends run

Class: other. Found by: developer, members.
Test: `tests/cases/bugs/known/unobserved_occasional_output_ends_run.sh`.

## Symptom

With observe = false, every fifth member copies its output over latest.txt, which the script names by its absolute path.
No member reads that file.

Expected: status 0, and every member is saved.

Observed: status 2, for a modified input. Release 0.3.0 completes this run.

## Cause

table/member/presumed_inputs.cc takes each absolute path in a script for an input, unless it follows `>` or `tee`,
changes during the first attempt, or only grows.

## Fix

Open: without tracing, nothing shows which process has used a file. Watching the directories with inotify was tried
(a13ab319), and passed this case. It was undone, because reads without an event hid real edits
(observation/unobserved_mapped_input_edit_is_missed).

To avoid it: write the file with `>`, or in the scratch directory.

## Cost

None.
