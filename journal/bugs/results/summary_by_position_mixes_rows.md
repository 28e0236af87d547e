# Summary by position mixes rows

Class: wrong answer. Found by: a trial (file formats).
Test: `tests/cases/bugs/results/summary_by_position_mixes_rows.sh`.

## Symptom

Promise: --by-position combines the elements of members by their position.

Expected: for flow(gauge, time), where one member has fewer time steps, each statistic has values of one gauge, or the
summary is refused.

Observed: the refusal recommends --by-position. The arrays are then flattened and combined by offset, so the first gauge
of one member is averaged with the second gauge of another, with exit status 0.

## Cause

WidenVariable in src/export/variable_union.cc flattens arrays that differ in a length other than the first, and
SummarizeField takes the flat index for the position. Confirmed by the control.

## Fix

Members whose rows differ in shape are refused, also with `--by-position`, and by `export --time-series`.

## Cost

One more pass over the results if their shapes differ.
