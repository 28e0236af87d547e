# Cpp handler skips refused results

Class: wrong answer. Found by: a trial (clients and connectors).
Test: `tests/cases/bugs/api/cpp_handler_skips_refused_results.sh`.

## Symptom

mc::RunEnsemble has a result handler that counts and sums likelihoods of the type long double. The master is a stand-in
for ppc32, whose long double cannot hold the smallest of them, 1e-400. The worker is native.

Expected: the handler is called for all 10 units, or the program learns of the refusal: an exception or a nonzero
return.

Observed: the handler is not called for 5 units, and mc::RunEnsemble returns MC_SUCCESS. The program prints a mean over
the other units. `run` has status 0; only its summary line, which --quiet omits, counts the refusals.

## Cause

Ensemble::Run (include/metacomm.hpp) drops an outcome other than MC_SUCCESS if `handle_error` is not set, and
mc::RunEnsemble has no parameter for it. A refusal, unlike a failure, does not change the return value.

## Fix

Without `handle_error`, `Ensemble::Run` prints the first refusal and returns `MC_ERR_CONVERSION` at the end, as it
returns `MC_ERR_UNIT_FAILED` for failures. The run is not stopped early, so every result is still saved.

## Cost

None.
