# Removed replica exports discarded results

Class: wrong answer. Found by: tester, core and histories.
Test: `tests/cases/bugs/histories/removed_replica_exports_discarded_results.sh`.

## Symptom

A table run with replicas finishes. The user replaces one host in `hosts`, retries every row, and runs the job again.
Then the user exports the original output path on the replaced host, which has had a replica. CONTROL=1 keeps the hosts.

Expected: the current results, an error as in release 0.3.0, or the warning that the copy may be outdated.

Observed: status 0, no warning, and the discarded results.

## Cause

~LogHolder no longer removes the link from the output path to the replica when the origin is current, and a reader
trusts a committed end for ever. No launch tells a retired holder.

## Fix

A reader of a stopped replica says that the copy is outdated if the job was resumed without its host. The replica cannot
know that, since it may have been down then.

## Cost

One more line on standard error.
