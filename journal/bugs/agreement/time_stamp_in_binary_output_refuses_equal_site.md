# Time stamp in binary output refuses equal site

Class: false refusal. Found by: a trial (site checks).
Test: `tests/cases/bugs/agreement/time_stamp_in_binary_output_refuses_equal_site.sh`.

## Symptom

Two sites run the same script with the same programs. Its only result is a file that it compresses with gzip, whose
header has the time of day. The ssh site has other variables, so it is checked, and the run ends with status 2. Release
0.5.0 saved all rows.

## Cause

Other bytes of the only binary file failed a site that differed only in variables.

## Fix

That takes another build or other files. For variables alone it is a warning.

## Cost

A variable that changes only a binary file is not refused, unless the program names it.
