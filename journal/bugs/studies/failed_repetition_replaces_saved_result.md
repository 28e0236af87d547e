# Failed repetition replaces saved result

Class: lost data. Found by: a tester of release 0.5.0.
Test: `tests/cases/bugs/studies/failed_repetition_replaces_saved_result.sh`.

## Symptom

After an append, the failed repetition of a saved spin-up made it `failed`, and its saved events `blocked`.

## Cause

Whether a row was provisional was derived from the current study, so an append made saved rows provisional again.

## Fix

A failed repetition of a final result is dropped. The run stops, and the next one tries it again.

## Cost

None known.
