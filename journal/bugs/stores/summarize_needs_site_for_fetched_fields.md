# Summarize needs site for fetched fields

Class: other promise. Found by: an independent tester.
Test: `tests/cases/bugs/stores/summarize_needs_site_for_fetched_fields.sh`.

## Symptom

`summarize` fails without ssh, although every field was fetched.

## Cause

It stopped at a site that could not fold its members.

## Fix

Those members are read like any other, from the fetched copies first.

## Cost

None.
