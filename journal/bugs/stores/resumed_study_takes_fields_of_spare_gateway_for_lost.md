# Resumed study takes fields of spare gateway for lost

Class: lost data. Found by: an independent tester.
Test: `tests/cases/bugs/stores/resumed_study_takes_fields_of_spare_gateway_for_lost.sh`.

## Symptom

A resumed study calls the fields on a spare gateway's disk lost, and advises a `retry` that replaces saved rows.

## Cause

A launch started no spare, so no gateway read that disk.

## Fix

A spare that has had a store starts with the launch. The other gateways count its silence as they count their own.

## Cost

For `reissue_timeout` after its start, a gateway with spares reports no loss.
