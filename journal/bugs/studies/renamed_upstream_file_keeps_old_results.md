# Renamed upstream file keeps old results

Class: wrong answer. Found by: a tester of release 0.5.0.
Test: `tests/cases/bugs/studies/renamed_upstream_file_keeps_old_results.sh`.

## Symptom

A model that reads an optional `inflow.csv` did not run again when its upstream file got that name.

## Cause

The digest of an upstream file has only its bytes.

## Fix

The reader's checksum covers the name under which it gets the file, and for an array its type, format and `output_abi`.

## Cost

None known.
