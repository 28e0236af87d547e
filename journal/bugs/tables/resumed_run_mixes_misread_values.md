# Resumed run mixes misread values with right ones

Class: wrong answer (regression). Found by: a tester of the readers' fixes.
Test: `tests/test_released_readers.py`.

## Symptom

A run that 0.5.0 began kept rows with split river stations or unscaled grids beside right new rows, with status 0. After a `shape` with a length of 1,
only the new rows had coordinates, and the summary was refused.

## Cause

The readers were corrected, and a run did not know which version had saved its results.

## Fix

The log's attributes have a `reader_version`. If it is 1, a reader that meets what that version has misread ends the run with status 2 and the remedy
`--recompute`; a `shape` keeps its old meaning.
Rejected: keeping the old readers (the values stay wrong); refusing or recomputing every old run with a text or grid output (nearly none is affected, and
saved rows must stay); and repeating a saved row (a stochastic model differs anyway).

## Cost

One key in the attributes, and two trailing values in `table.bin`. Old rows are not examined, so a feature that only they have is not found, as in a finished run.
A corrected reference system of a NetCDF file, or the position of a TIFF file with several tie points, is not covered: summaries refuse that mixture.
