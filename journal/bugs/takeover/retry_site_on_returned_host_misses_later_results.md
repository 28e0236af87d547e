# Retry site on returned host misses later results

Class: wrong answer. Found by: the review of release 0.5.0.
Test: `tests/cases/bugs/takeover/retry_site_on_returned_host_misses_later_results.sh`.

## Symptom

`retry --site` on a rebooted origin left 30 of the site's 40 results.

## Cause

It selected units from an outdated log.

## Fix

A selection that reads the log needs `HasAllRecords`. The other selections go to the master, also if this log has no such unit.

## Cost

One ssh call to each replica, if the job was not stopped in this directory.
