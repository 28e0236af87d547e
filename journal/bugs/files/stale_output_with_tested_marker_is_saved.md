# Stale output with tested marker is saved

Class: wrong answer. Found by: a trial (fixes of observation).
Test: `tests/cases/bugs/files/stale_output_with_tested_marker_is_saved.sh`.

## Symptom

Other form of the same: the wrapper tests [ -e done.txt ] (or runs ls -l), status 0 and 6 of 30 results are another
member's. Also missed if fast members put out.txt in place by rename.

## Cause

file_rules.cc HasReadKeyOf takes any tested file of the same writer for a cache key; MoveEntry is_concurrent for the
rename.

## Fix

A tested file that the output's writer has merely rewritten is no key: its existence says nothing about the output.

## Cost

Members that each rename their output into place while the next one is already waiting still count as filling a cache.
