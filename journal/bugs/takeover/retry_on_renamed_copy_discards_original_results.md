# Retry on renamed copy discards original results

Class: lost data. Found by: a trial (operator tools).
Test: `tests/cases/bugs/takeover/retry_on_renamed_copy_discards_original_results.sh`.

## Symptom

After mv out old; mv trial out, export/status/retry/limit of out on a replica's host act on old; retry discards old's
results.

## Cause

ListLocalHolders compares only the run id, which SeparateCopy keeps, and the registry keeps a moved run's earlier path.

## Fix

`ListLocalHolders` omits a replica whose job has another `directory_salt`, which each separated copy gets.

## Cost

A command on a replica's host reads two `job.json` files.
