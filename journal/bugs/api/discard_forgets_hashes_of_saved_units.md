# Discard forgets hashes of saved units

Class: wrong answer. Found by: work on the code (master).
Test: `tests/test_input_hashes.py`.

## Symptom

The user retries a unit that a program has added with mc_add_units, and resumes with another input for the unit before
it. Or an edited file ends a table run, and the user also corrects the `--input` files.

Expected: status 2, and with --accept-changes, results of the new inputs.

Observed: status 0, and saved units keep the results of their old inputs.

## Cause

One hash covers the units of a lease, or of several. A generation forgets each hash that covers a discarded unit, so the
inputs of that hash's other units are never compared again.

## Fix

KeepInputHashes logs such a hash again. Each dependent unit begins a hash, so that the remaining part of one that is cut
can be read from the log. A hash of release 0.3.0 cannot be divided within its lease.

## Cost

One logged hash per added unit. A retry that cuts a merged hash reads the log once more.
