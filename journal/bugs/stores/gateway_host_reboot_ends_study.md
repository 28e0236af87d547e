# Gateway host reboot ends study

Class: other promise. Found by: an independent tester.
Test: `tests/cases/bugs/stores/gateway_host_reboot_ends_study.sh`.

## Symptom

While the host of a store reboots, a study ends with status 1, and calls the data of a saved row lost.

## Cause

A gateway answered "missing" once a sibling had been silent for `reissue_timeout`.

## Fix

It reports such a blob as unavailable. The planner may repeat its member, and otherwise waits for the original.

## Cost

If that host never returns, a study that cannot repeat the member waits until `retry --unavailable-fields`.
