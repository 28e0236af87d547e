# Second ensemble gets first results

Class: wrong answer. Found by: a trial (core).
Test: `tests/cases/bugs/api/second_ensemble_gets_first_results.sh`.

## Symptom

A program runs two ensembles in a row, a baseline and a scenario, with the same types and inputs and another
compute_result. There is no fault. Neither metacomm.h nor docs/ensemble-api.md limits a program to one call.

Expected: the second call computes the scenario (sum 51225), or returns an error.

Observed: it computes nothing, passes the baseline's results to handle_result (sum 1225), and returns MC_SUCCESS; `run`
has status 0.

## Cause

mc_run_ensemble (bindings/ensemble_api.cc) has no guard against a second call. RunMaster opens the same log, finds the
same executable, types and inputs, and takes the call for a resume of the complete job.

## Fix

A second call in one process returns `MC_ERR_INVALID_ARGUMENT`, and names rounds as the remedy. Workers exit inside the
first call, so no second ensemble can be computed.

## Cost

None.
