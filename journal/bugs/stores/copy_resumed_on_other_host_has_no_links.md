# Copy resumed on other host has no links

Class: lost data. Found by: an independent tester.
Test: `tests/cases/bugs/stores/copy_resumed_on_other_host_has_no_links.sh`.

## Symptom

A copy is resumed with other hosts, and has status 0. `clean` of the original then deletes its fields.

## Cause

Only gateways made links, and none was on the host of those fields.

## Fix

The check at the end of `run` makes the missing links on that host, in a store of the copy. It warns if the file system refuses
them.

## Cost

Until such a copy's run has had status 0, it depends on the original's stores.
