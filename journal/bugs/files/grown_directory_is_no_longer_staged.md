# Grown directory is no longer staged

Class: crash or hang. Found by: a trial (files of members).
Test: `tests/cases/bugs/files/grown_directory_is_no_longer_staged.sh`.

## Symptom

The command names catchment/run.sh, so members get the files beside it. The script reads calibration.txt there. After
the run, the user saves 1,000 plots in catchment/plots, and appends rows.

Expected: status 0 with the calibrated values, as in a serial loop; or status 2 with a message that names the
directory's size.

Observed: the job stalls with "cat: catchment/calibration.txt: No such file or directory", although the file exists.
Members no longer get any file beside the script, and no message says so.

## Cause

SelectSmallDirectory in table/member/staging/named_files.cc omits a directory of more than 1,000 entries or 1 GiB
without a message.

## Fix

The files that the previous start has staged from a directory stay staged when it outgrows the limits.

## Cost

Each start reads `table.bin` once more.
