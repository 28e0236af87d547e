# Fetched copy hides lost field

Class: wrong answer. Found by: an independent tester.
Test: `tests/cases/bugs/stores/fetched_copy_hides_lost_field.sh`.

## Symptom

`verify --stored-fields` passes although a field is damaged at its site, and `summarize` then fails.

## Cause

A fetched copy counted as the original.

## Fix

A verification reads only the site's stores.

## Cost

`verify --stored-fields` needs the sites, also after a fetch.
