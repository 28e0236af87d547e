# Unpack of other width is unchecked

Class: wrong answer. Found by: a trial (MPI).
Test: `tests/cases/bugs/mpi/unpack_of_other_width_is_unchecked.sh`.

## Symptom

Rank 0 (x86-64) packs two size_t values and a double, and rank 1 (ppc32) unpacks them. Each site names size_t by the MPI
datatype of its own width, as Boost.MPI does for the length of every std::vector. No fault is injected.

Expected: "7 9 2.5", or an error.

Observed: exit status 0 and "7 0 4.44659e-323". With Boost.MPI 1.74, portable_bytes = true and a real ppc32 rank, a
struct with the vector {1.5, 2.5, 3.5} arrives as {0, 5.3024e-315, 5.30628e-315}, also with exit status 0.

## Cause

The portable form (src/mpi/datatype/portable_form.cc) widens only long and MPI_Aint, and has no types. PMPI_Unpack
(src/bindings/mpi/packing.cc) so reads 4 bytes for a value that was packed as 8, and cannot notice.

## Fix

In a job with several sites, MPI_Pack writes each number of 2 bytes or more as a tag and 8 bytes, and MPI_Unpack
converts it by the rule of typed messages. The tag is per scalar, because a buffer may be unpacked in other pieces than
it was packed in. A long double and another real still do not convert into each other: that is MPI_ERR_TYPE. 1-byte
integers have no tag. tests/programs/mpi/unlike_widths.c has other instances.

## Cost

Between sites a packed int takes 9 bytes for 4, and a double 9 for 8. A buffer that is sized by sizeof gives
MPI_ERR_TRUNCATE there. Jobs of one site keep the compact form.
