# Site saved counts of study are wrong

Class: wrong answer. Found by: an independent tester.
Test: `tests/cases/bugs/studies/site_saved_counts_of_study_are_wrong.sh`.

## Symptom

In a study with summaries, a site's `saved_count` differs from the number of its results in `export --provenance`.

## Cause

The log counts folds and withdrawn units for their sites. The status only scaled those counts to the number of saved rows.

## Fix

MeasureProgress counts the committed members by their sites.

## Cost

Each measurement of the progress visits every member.
