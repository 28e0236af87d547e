# Summary by position has units of first member

Class: wrong answer. Found by: a trial (fixes of parsers).
Test: `test_summary_of_different_units_has_no_units` in `tests/test_export_selection.py`.

## Symptom

`summarize --by-position` labels a mean of metres and feet as m.

## Cause

SummarizeField takes the units of the first result.

## Fix

The statistics have units only if all selected results agree on them.

## Cost

With `--by-position`, one more pass over the results if their types differ.
