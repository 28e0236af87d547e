# Moved master skips results of calibration

Class: wrong answer. Found by: the review of release 0.5.0.
Test: `tests/cases/bugs/outages/moved_master_skips_results_of_calibration.sh`.

## Symptom

A 32-bit master planned rounds without the results that it could not hold.

## Cause

Its program got `MC_ERR_CONVERSION`, where the origin's would have got the result.

## Fix

`MovedConversions` refuses the job if only one of the two ABIs holds a result.

## Cost

A moved master with another result layout converts each result once more. The job then waits for the origin's site.
