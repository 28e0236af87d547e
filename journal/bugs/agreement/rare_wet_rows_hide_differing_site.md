# Rare wet rows hide differing site

Class: wrong answer. Found by: a trial (site checks).
Test: `tests/cases/bugs/agreement/rare_wet_rows_hide_differing_site.sh`.

## Symptom

Of 40,000 units, 20 are floods and the others have a depth of 0. The second site's build gives ten times the depth. It
agrees on a dry unit, saves some of the floods, and is never compared on one. The run has status 0 and no warning. So
has release 0.5.0.

## Cause

Each search read 64 units, also the last one.

## Fix

If only dry results have been compared by the end of the round, the search reads all results.

## Cost

A job whose results are all dry reads its log once more. Of stored fields, it reads 16 MiB of distinct ones for each
16,384 units.
