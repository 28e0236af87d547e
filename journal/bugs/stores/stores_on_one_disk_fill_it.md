# Stores on one disk fill it

Class: other promise. Found by: an independent tester.
Test: `tests/cases/bugs/stores/stores_on_one_disk_fill_it.sh`.

## Symptom

Two stores on one file system fill it to the last block.

## Cause

Each measured the free space once a minute, and derived the spare tenth from what was left.

## Fix

A gateway measures after each request for a write, and the spare size never shrinks.

## Cost

One `statvfs` in the background for each write, or fewer.
