# Allreduce bits differ between sites

Class: other. Found by: a trial (MPI).
Test: `tests/cases/bugs/mpi/allreduce_bits_differ_between_sites.sh`.

## Symptom

Two ranks at two sites sum 1e-310 with MPI_Allreduce. One site's program is linked with -ffast-math, which makes its
processor flush subnormal numbers to zero. No fault is injected.

Expected: one bit pattern on both ranks.

Observed: one rank gets 2e-310, and the other 0. With real ppc32 or aarch64 ranks and no compiler option, the sum of inf
and -inf is 0xfff8000000000000 on x86-64, and 0x7ff8000000000000 on the others.

## Cause

In ReduceAtEverySite (src/mpi/collective/reductions.cc), every site computes the result itself. HasPortableArithmetic
(src/mpi/datatype/reduction.cc) assumes that a sum of doubles has the same bits everywhere, but the kernel runs in the
program's floating-point mode, and does not normalize NaN.

## Fix

Predefined operations on reals run in the default floating-point environment, and a sum or product that is NaN is the
positive quiet NaN.

## Cost

Three calls of <cfenv> for each pair of operands; not measured. A NaN loses its payload in a sum or product.
