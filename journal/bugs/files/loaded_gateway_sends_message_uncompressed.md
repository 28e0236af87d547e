# Loaded gateway sends message uncompressed

Class: other. Found by: CI.
Test: `test_large_mpi_message_crosses_the_link_compressed` in `tests/test_link_compression.py`, unchanged.

## Symptom

An MPI message of 8 MB took 5.8 MB on a link of 8 Mb/s, against about 3 MB. With 12 copies of the test on two cores, 3
of 150 runs exceeded its limit of 4 MB.

## Cause

Until a link has been full, only its first 4 MiB were compressed. A log of each packet showed that 2 MB of those still
waited for the starved encoder, so the link had not been full, and the rank's next window passed uncompressed.

## Fix

The first 16 MiB are compressed. Under the same load, the largest of 150 runs took 2.9 MB. An encoder that stays slower
than the link still gives way after that, as intended.

## Cost

A fast link compresses 12 MiB more, once. Not measured.
