# Csv of other width is reshaped

Class: wrong answer. Found by: a trial (file formats).
Test: `tests/cases/bugs/tables/csv_of_other_width_is_reshaped.sh`.

## Symptom

Promise: an attempt fails if an output has the wrong shape.

Expected: a CSV file with four cells in every row fails shape=Nx3, and one of 3 rows and 2 columns fails shape=2x3, as a
.npy file does.

Observed: both are saved, with exit status 0. A time column and three gauges become rows that mix times and flows. Rows
of four cells that wrap after three are refused.

## Cause

RowLengthCheck::Finish in src/table/output/text/text_reader.cc compares the row size with the shape only for wrapped
rows, and is not called for a whole shape, so only the count is verified. Confirmed by the control.

## Fix

Equal rows must have the shape's last length or a multiple of it. Between spaces, a whole shape may still wrap anywhere,
unless the file is its exact transposition.

## Cost

Other wrapped rows need `ragged=yes`.
