# Renamed output keeps the results of its reader

Class: wrong answer. Found by: a tester of release 0.5.0.
Test: `tests/cases/bugs/studies/renamed_output_keeps_results_of_reader.sh`.

## Symptom

After an output file was renamed, its reader kept results that it had computed without that file.

## Cause

The digest of an upstream file has only its bytes.

## Fix

The reader's checksum covers the name under which it gets the file, and for an array its type, format and `output_abi`.

## Cost

None known.
