# Large inputs after small ones crash gateway

Class: crash or hang. Found by: a trial (sizes and limits).
Test: `tests/cases/bugs/faults/large_inputs_after_small_ones_crash_gateway.sh`.

## Symptom

Promise: an input may have 256 MiB; every unit ends with a saved result.

Expected: 4,000 units of 4 ms complete, of which 40 consecutive ones have inputs of 30 MB and the others of 8 bytes.

Observed: the gateway exits with "frame size 1140000572 exceeds the limit of 536870912 bytes", is restarted, and exits
again every few seconds. In about half of the runs, no further result is saved.

## Cause

WorkerNode::GetRequestCount limits a request by the size of the worker's latest input only, and
SiteDispatcher::AssignNextUnits in src/ensemble/site/site_dispatcher_selection.cc puts that many units into one
Assignment, whatever their sizes. Confirmed by the message and the control.

## Fix

An Assignment or InputCopy ends with the input that takes it above 1 MiB, or with one spool file.

## Cost

None known; not measured.
