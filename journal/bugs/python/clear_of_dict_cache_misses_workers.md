# Clear of dict cache misses workers

Class: wrong answer. Found by: a tester (known bugs).
Test: `tests/cases/bugs/python/clear_of_dict_cache_misses_workers.sh`.

## Symptom

The script calls `clear()` of a dict that only workers fill, and they keep its entries.

## Cause

The dict is empty before and after.

## Fix

Before each call, an entry is added to each empty dict that the function reaches, and removed. CPython keeps the table until
`clear()`, so the dict's size shows a clearing, or a new dict.

## Cost

Lists and sets are not watched.
