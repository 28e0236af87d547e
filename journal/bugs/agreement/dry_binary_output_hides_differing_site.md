# Dry binary output hides differing site

Class: wrong answer. Found by: a trial (site checks).
Test: `tests/cases/bugs/agreement/dry_binary_output_hides_differing_site.sh`.

## Symptom

The only result is a binary --output-file. The first 20 rows are dry, so both builds write the same bytes. The second
site's build writes ten times the peak. It agrees on a dry unit and is never compared again. The run has status 0 and no
warning.

## Cause

A binary file is neither dry nor informative, so equal bytes in one unit are an agreement.

## Fix

Open. A unit with another checksum would have to be compared too.

## Cost

None.
