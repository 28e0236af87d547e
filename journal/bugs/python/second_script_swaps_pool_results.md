# Second script swaps pool results

Class: wrong answer. Found by: a trial (Python client).
Test: `tests/cases/bugs/python/second_script_swaps_pool_results.sh`.

## Symptom

A calibration submits its next trial from a done callback that takes 3 s. Meanwhile the same script is started again
with the same output directory and other trials, and is refused.

Expected: the first script's futures have the results of their own arguments.

Observed: no error in the first script, but its future for simulate(2) has the result of the refused script's
simulate(1001). The refused script's call is in the log.

## Cause

A Pool dials the master and sends calls without waiting for its `metacomm run` to get the directory's lock, and
CallServer::AcceptConnection replaces the first script's connection. In PoolClient::Exchange, the first script assigns
unit ids from its old count before it sees the closed connection. CallMatcher::HandleDisconnection keeps every
assignment below the log's unit count without comparing the call.

## Fix

A script takes the lock `script.owner` before it reads or stores a call. A Pool keeps it until it is closed, and
`metacomm.map` until its master has started, so that another script can still add rows.

## Cost

None.
