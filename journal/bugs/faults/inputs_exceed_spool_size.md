# Inputs exceed spool size

Class: other. Found by: a trial (sizes and limits).
Test: `tests/cases/bugs/faults/inputs_exceed_spool_size.sh`.

## Symptom

Promise: a gateway stores at most spool_size of inputs.

Expected: with spool_size = "128MiB", no gateway's inputs directory exceeds that by more than one input.

Observed: with 16 workers and inputs of 40 MB, a gateway's inputs directory reaches 640 MB, one input per worker.

## Cause

LeasePlanner::ApplyInputLimits leases at least usable_count + 1 units whatever the site's input_capacity, and
InputSpool::WriteInputs in src/ensemble/input/input_spool.cc writes every pending input, also those of running units,
without comparing the total with size_limit_. Confirmed by the control.

## Fix

The spool writes no further file once it has spool_size. A gateway drops the unwritten inputs of running units, and the
master sends one again if its unit is re-issued. The script measures 160 MB instead of 640 MB.

## Cost

The re-issue of such a unit needs the link.
