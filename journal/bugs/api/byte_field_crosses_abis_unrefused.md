# Byte field crosses abis unrefused

Class: wrong answer. Found by: a trial (known bugs).
Test: `tests/cases/bugs/api/byte_field_crosses_abis_unrefused.sh`.

## Symptom

An ensemble's result is a struct in a field of MPI_BYTE. One site is a stand-in for ppc32, where the model stores its
integer with the most significant byte first, as that hardware does. portable_bytes is not set.

Expected: `handle_result` gets the right number or an error for every unit, or the job has a nonzero status.

Observed: status 0, and the master reads byte-swapped numbers from that site with MC_SUCCESS.

## Cause

Only MPI receives check the origin of bytes (mpi/datatype/byte_origin.h). The conversion of ensemble records in
datatype/ copies them, and the context check only warns about a field of bytes.

## Fix

A process whose input, shared input or result type has MPI_BYTE adds its ABI to its fingerprint, unless the job has
`portable_bytes`. The master turns away a worker with another ABI before its first unit.

## Cost

An ensemble with portable bytes in such a field needs `portable_bytes = true` between unlike sites.
