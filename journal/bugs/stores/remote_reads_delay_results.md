# Remote reads delay results

Class: other promise. Found by: the full-size run of the basin study.
Test: `tests/cases/bugs/stores/remote_reads_delay_results.sh`.

## Symptom

60 kB of results waited 22 s behind 220 stored grids on a link.

## Cause

Chunks entered the link's queue at once, and results only while it had room. A bound on the chunks alone refills that queue until the last one.

## Fix

Chunks wait in `StoreService` for the same room. Whichever kind has not had the latest room goes first.

## Cost

While both have a backlog, remote reads get about half of the link, where they had all of it.
