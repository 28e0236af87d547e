# Edited awk script is mixed with old model

Class: wrong answer. Found by: a tester (members).
Test: `tests/cases/bugs/revisions/edited_awk_script_is_mixed_with_old_model.sh`.

## Symptom

An edit during the run mixes the old model with a new `.awk` script.

## Cause

The script was data, and only later code conflicted with the copy of a changed program.

## Fix

An attempt that uses the copy of changed code beside any input that is newer than the snapshot ends the run. Scripts of awk,
sed, NCL, ksh and zsh, and `.jar` files, also get copies, so that their runs go on.

## Cost

A run also ends if its model is rebuilt, and a member then reads a data file that was delivered after the start.
