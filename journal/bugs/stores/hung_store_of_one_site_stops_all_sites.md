# Hung store of one site stops all sites

Class: hang. Found by: an independent tester.
Test: `tests/cases/bugs/stores/hung_store_of_one_site_stops_all_sites.sh`.

## Symptom

While one site's store hangs, the other site's workers wait for its data without end.

## Cause

A gateway waited for its disk without a timeout.

## Fix

A gateway whose disk has made no progress for `reissue_timeout` answers that the blob is unavailable, and the planner repeats its
member.

## Cost

A long stall of a store adds executions.
