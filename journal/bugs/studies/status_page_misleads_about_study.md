# Status page misleads about study

Class: wrong answer. Found by: an independent tester.
Test: `tests/test_status_page_studies.py`.

## Symptom

A grid with rising latitudes was upside down, and one of (lon, lat) transposed. Skipped rows did not count as 0. A summary's
caption omitted its failures, and its first map was the count. A cancelled study had running rows, and a retried one failed rows.
The largest group of failures could be left out, and an open group kept old cells. Nothing showed that saved rows ran again.

## Cause

The page drew indices, and passed only saved units to the summary. The text of `metacomm status` corrected the running counts
itself. Groups were sorted only within a stage.

## Fix

PlotLayer orders the axes by their coordinates, which it also sends as labels. The sample has its share of the skipped rows.
DeriveJobStatus corrects the stages for every reader. A stage's `waits_for` has the number of its saved rows that run again;
they still count as saved, which they are.

## Cost

None.
