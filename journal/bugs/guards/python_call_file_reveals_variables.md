# Python call file reveals variables

Class: security. Found by: tester, shared hosts.
Test: `tests/cases/bugs/guards/python_call_file_reveals_variables.sh`.

## Symptom

A script reads a password from a file of mode 0600 into os.environ, as dotenv loaders do, for its own downloads. Its
function starts a model with subprocess, and does not name that variable. The umask is 022.

Expected: another user finds the value in no file.

Observed: out/calls/0000000000000000.call has mode 0644 and holds the value as plain text, also after the job's end.

## Cause

capture_process_state in python/metacomm/_function/packing.py puts every variable that the script has set into the
packed function, and the call file is written with the default mode.

## Fix

Open.

## Cost

Unknown.
