# Call counter logs function for each submit

Class: other. Found by: a trial (clients and connectors).
Test: `tests/cases/bugs/python/call_counter_logs_function_for_each_submit.sh`.

## Symptom

A module has a grid of 1 MB, and a helper with a decorator that counts its calls. The Pool's function uses both, and the
script calls the helper before each of 40 submissions. CONTROL=1 calls the helper for all items before the first
submission.

Expected: an output directory of a few MB.

Observed: 40 MB. Each submission logs and sends the function with its grid, and makes its worker import the module
again.

## Cause

The counter is a closure variable, which is now in the function's pickle and its state_digest; and
CallMatcher::MakeRequest logs the definition whenever its checksum changes.

## Fix

A decorator's caches, flags and counters no longer travel. Each worker has its own, as in release 0.3.0.

## Cost

A setting in a closure travels only if it is a scalar that the function itself never assigns. The script's check must
find any other.
