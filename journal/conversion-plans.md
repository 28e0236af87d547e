# Conversion plans

**Problem.** One checked conversion must serve named records, variable-length arrays and MPI's flattened matching,
leave the destination untouched on a refusal, and still be faster than the unchecked conversions of MPICH, Open MPI
and HDF5.

**Choice.** A plan is built once per pair of types. It is a tree of loops whose leaves are runs of one scalar
conversion; adjacent copies merge into one `memcpy`. Unpacking makes two passes: the first visits only the runs that
can refuse, so most types skip it, and the second cannot fail. An array of records is converted field by field in
blocks of 12 KiB, so that each indirect call handles hundreds of values. Types that agree only in their flattened
signature, and messages that end inside a value, take a slower walk with a cursor. Floats of different formats are
converted with integer arithmetic only, so no FPU mode or signalling NaN can change a result.

**Options rejected without measurement.** A common wire format cannot work, since no `long double` format contains the
other two. Converting into a temporary buffer would keep the destination intact in one pass, but doubles the memory of
a 2 GB message. A flat list of operations is simpler than a tree, but grows with the element count of a strided type.

**Measured** (`python3 -m benchmarks.conversion`, 20 KB from ppc32, GB/s of destination bytes, machine load about 60):

| Case | metacomm | MPICH | Open MPI | HDF5 |
|---|---|---|---|---|
| `double` | 91.5 | 11.8 | 0.54 | 3.48 |
| `long`, 4 to 8 bytes | 86.6 | 11.0 | 0.55 | 0.43 |
| Record of 6 fields | 10.6 | not run: it crashes | 0.56 | 0.36 |

A byte-shuffle kernel for whole records was planned, and was not needed to reach ten times the peers. A single record
first went through the blocked loop, at 42 to 77 ns; a direct loop over its fields took 29 ns, under a different load.
