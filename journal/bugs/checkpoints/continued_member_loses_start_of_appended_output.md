# Continued member loses start of appended output

Class: wrong answer. Found by: a tester (known bugs).
Test: `tests/cases/bugs/checkpoints/continued_member_loses_start_of_appended_output.sh`.

## Symptom

A continued member saves only the days after its checkpoint, because the checkpoint lacks the output to which it appends.

## Cause

Nothing compared the checkpoint with the declared outputs.

## Fix

A checkpoint has every declared output that is complete. None is stored while the model has extended one outside the
patterns, or has one open that has contents: without a commit file, it may be ahead of the restart file. The status names the
remedies.

## Cost

Such a member starts from the beginning until the user follows the warning. Other checkpoints grow by their outputs.
