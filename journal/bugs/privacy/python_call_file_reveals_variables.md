# Python call file reveals variables

Class: security. Found by: a trial (shared hosts).
Test: `tests/cases/bugs/privacy/python_call_file_reveals_variables.sh`.

## Symptom

A script reads a password from a file of mode 0600 into os.environ, as dotenv loaders do, for its own downloads. Its
function starts a model with subprocess, and does not name that variable. The umask is 022.

Expected: another user finds the value in no file.

Observed: out/calls/0000000000000000.call has mode 0644 and holds the value as plain text, also after the job's end.

## Cause

capture_process_state in python/metacomm/_function/packing.py puts every variable that the script has set into the
packed function, and the call file is written with the default mode.

## Fix

Call file version 3 keeps the function in a file of mode 0600. Before a Pool logs a later function with the value of an
environment variable, it removes other users' access to `log` and `replicas`.

## Cost

Other users cannot read the results of such a Pool. Call files of earlier releases keep their mode.
