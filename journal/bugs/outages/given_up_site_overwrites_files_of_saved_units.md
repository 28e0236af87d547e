# Given up site overwrites files of saved units

Class: wrong answer. Found by: the review of release 0.5.0.
Test: `tests/cases/bugs/outages/given_up_site_overwrites_files_of_saved_units.sh`.

## Symptom

The given-up site overwrote the shared files of 69 of 90 saved units.

## Cause

Its master granted fence epochs above the takeover's tokens.

## Fix

Each takeover count has its own range of fence epochs, and no master grants one above its range. See ../../takeover-count.md.

## Cost

Executions with side effects that began before a takeover run again.
