# Field named rss is not compared

Class: wrong answer. Found by: a trial (revisions and the site check).
Test: `tests/cases/bugs/agreement/field_named_rss_is_not_compared.sh`.

## Symptom

A calibration's members each give one number, the residual sum of squares, saved as the column `rss`. One site has an
outdated data file, which changes that number tenfold. CONTROL=1 names the column `sse`.

Expected: status 2 and the site's name, as in release 0.3.0.

Observed: status 0 without any warning, and the export mixes both sites' values.

## Cause

Reproduction::AssessDifferences skips each field for which IsMetadataLabel is true, even if it is the only one, repeats
exactly and follows the inputs. kMetadataParts has "rss", "timing", "memory" and "process", and any name with "built"
counts too. FIELD_NAME=peak_timing and FIELD_NAME=flooded_built_area show the same.

## Fix

`rss` is no label of metadata, and a result's only fields are compared whatever their names.

## Cost

Not measured.
