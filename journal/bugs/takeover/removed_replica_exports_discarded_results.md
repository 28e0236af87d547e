# Removed replica exports discarded results

Class: wrong answer. Found by: a trial (core and histories).
Test: `tests/cases/bugs/takeover/removed_replica_exports_discarded_results.sh`.

## Symptom

A table run with replicas finishes. The user replaces one host in `hosts`, retries every row, and runs the job again.
Then the user exports the original output path on the replaced host, which has had a replica. CONTROL=1 keeps the hosts.

Expected: the current results, or an error as in release 0.3.0.

Observed: status 0, no warning, and the discarded results.

## Cause

~LogHolder no longer removes the link from the output path to the replica when the origin is current, and a reader
trusts a committed end for ever. No launch tells a retired holder.

## Fix

A launch that drops a replica marks it as retired over ssh, and the output path then no longer leads to it. For a host that the
launch cannot reach, see `unreachable_replica_exports_discarded_results.md`.

## Cost

A launch that drops a silent replica host waits up to 5 s longer.
