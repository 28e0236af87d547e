# Wrong declaration is not detected

Class: wrong answer. Found by: work on the code (MPI (K33, K34)).
Test: `test_misuse_ends_the_job_and_names_the_call` in `tests/test_mpi_reissue.py` and `tests/programs/mpi/opaque_bytes.c`
show the refusals under the default settings.

## Symptom

With `stateless_collectives = true`, a restarted worker may add an incomplete sum to a reduction. With
`portable_bytes = true`, a struct that is sent as MPI_BYTE crosses unlike ABIs unconverted.

## Cause

Each setting is the user's statement that the refused operation is harmless.

## Fix

None is possible. hmmbuild's sum of CPU times and a sum of results are the same MPI_Reduce of doubles, and both depend
on earlier tasks. A pickle and a struct are the same MPI_BYTE message. Both are refused by default.

## Cost

None.
