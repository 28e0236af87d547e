# Make keeps outdated product

Class: wrong answer. Found by: a trial (files of members).
Test: `tests/cases/bugs/files/make_keeps_outdated_product.sh`.

## Symptom

The wrapper runs `make`, which derives grid.txt from dem.txt, and then the model. The model's directory has an earlier
grid.txt. After the first run the user corrects dem.txt, and repeats the command with --recompute.

Expected: the values of the same wrapper in the directory itself, where make rebuilds grid.txt; or a refusal.

Observed: status 0 without a warning, and every result of the new revision still comes from the old dem.txt.

## Cause

InputFile has no modification time. ScratchDirectory::AddInputFile dates shared files by the order of their names and by
their size, or gives all the same time, so make takes the outdated product for current.

## Fix

Staged files keep the modification times and modes of their sources. `table.bin` version 4 stores them after the fields
of version 3, so they are no part of the job's identity. The files of `--input` still have the time of staging: their
bytes are hashed in the log, and a time there would recompute old runs.

## Cost

A new version of `table.bin`.
