# Date in binary output fails site

Class: other. Found by: a trial (site checks and histories).
Test: `tests/cases/bugs/agreement/date_in_binary_output_fails_site.sh`.

## Symptom

Each site has its own site.cfg, which changes no result. The model's binary output has its creation time in minutes, as
a GRIB file or a FITS header has. The second site starts in a later minute.

Expected: status 0, as in release 0.3.0.

Observed: Sites with their own site.cfg (threads=16 or 32), and a binary output with its creation time in minutes: a
correct site fails with status 2 although all numbers are equal. The case waits up to 60 s for the next minute.

## Cause

src/ensemble/context/reproduction.cc, MeasureEffectsOfOtherData (57d33278): any differing data file, also a site's own
settings, is taken for the cause of other bytes; kMinTimeStampInterval covers only seconds.

## Fix

The rule is undone. Other bytes, words beside numbers and varying fields give at most a warning again.

## Cost

../agreement/site_that_changes_binary_file_is_accepted.md is open again.
