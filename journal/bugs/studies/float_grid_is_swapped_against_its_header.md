# Float grid is swapped against its header

Class: wrong answer. Found by: the review of release 0.5.0.
Test: `tests/cases/bugs/studies/float_grid_is_swapped_against_its_header.sh`.

## Symptom

A reader got a swapped `.flt` grid with its unchanged header.

## Cause

A declared type made the file count as raw.

## Fix

A `.flt` or `.bil` file without `format` that would be converted fails its reader, with both remedies.

## Cost

The reader cannot know whether a header described the file.
