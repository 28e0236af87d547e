# Corrected output_abi keeps the results of the reader

Class: wrong answer. Found by: a tester of release 0.5.0.
Test: `tests/cases/bugs/studies/corrected_output_abi_keeps_results_of_reader.sh`.

## Symptom

After `output_abi` was added, the reader kept what it had computed from unconverted bytes.

## Cause

The digest of an upstream file has only its bytes.

## Fix

The reader's checksum covers the name under which it gets the file, and for an array its type, format and `output_abi`.

## Cost

Another `output_abi` repeats the readers of the arrays, even if no byte changes.
