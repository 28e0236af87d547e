# Second script withdraws live calls

Class: crash or hang. Found by: a trial (Python client).
Test: `tests/cases/bugs/python/second_script_withdraws_live_calls.sh`.

## Symptom

While a script waits for 60 submitted calls, a short script looks up the first call in the same output directory. It is
started up to six times, and is refused each time.

Expected: the first script gets all of its results, after about 15 s.

Observed: the first script never ends, and the status shows a running job with all of its few units saved.

## Cause

Suspected: the second Pool connects to the master before its `metacomm run` is refused. When it closes,
PoolClient::SendRequest withdraws all unfinished calls that it has not claimed, which are the first script's. That
script restores withdrawn units only when it claims them, so it waits for ever.

## Fix

A script takes the lock `script.owner` before it reads or stores a call. A Pool keeps it until it is closed, and
`metacomm.map` until its master has started, so that another script can still add rows.

## Cost

None.
