# Drain wait after reboot reports computing site as drained

Class: wrong answer. Found by: the review of release 0.5.0.
Test: `tests/cases/bugs/outages/drain_wait_after_reboot_reports_computing_site_as_drained.sh`.

## Symptom

After a reboot of the origin, `drain --wait` called a computing site drained.

## Cause

`interrupted` follows from this host's processes alone, and counted as an end.

## Fix

`MayRunElsewhere` decides whether a stop is known. Otherwise the site is `draining`, and the command has status 1 and a remedy.

## Cost

None.
