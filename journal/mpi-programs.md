# Existing MPI programs across three sites

The programs were built from unmodified sources, outside the repository, with the wrappers. They ran with 8 ranks on three stand-in
sites (x86_64, ppc32, aarch64) joined by emulated links of 20 Mb/s and 80 ms, and under MPICH 4.0.2 on one host.

## Ostrich (usbr/ostrich)

Its examples need Windows executables, so the model was a shell script that computes a three-parameter Rosenbrock function, with a
fixed `RandomSeed`.

| Algorithm | Objective under MPICH | Under metacomm | Sorted logs of all model runs |
|---|---|---|---|
| ParticleSwarm | 4.928131E-02 | 4.928131E-02 | identical |
| GeneticAlgorithm | -1.456986E+00, as Ostrich prints it | -1.456986E+00 | identical |
| ParallelDDS, `SynchReceives yes` | 5.904084E-02 | 5.904084E-02 | identical |
| ParallelDDS, default | 5.977507E-02 | 1.408685E-01 | not compared: it searches in the order in which results arrive |

## The ULFM tutorial's bag of tasks (ICLDisco/ulfm-testing, `tutorial/bagoftasks`)

Worker 1 kills itself in its second task. Debian's MPICH ended the job at that death, so the reference is the "blank" variant with the
kill removed. Each variant ran three times under metacomm, with the same answer each time.

| Variant | MPICH, no death | metacomm, one death |
|---|---|---|
| C, blank | 3.21649 | 3.21649 |
| C, shrink | 3.21649 | 3.21649 |
| Fortran, blank | 3.1164885159793227 | 3.1164885159793227 |
| Fortran, shrink | 3.1164885159793227 | 3.1609546015503702 |

All four failed at first.

1. **The C master crashed, under MPICH too.** It writes `wrank[-999]` when it tells a worker to finish, which lands in the read-only
   relocation page with Debian's default linking. For both libraries, an object file with 8 KiB of padding was linked in front. The
   sources were not changed.
2. **The Fortran worker kills itself with `MPI_Abort(MPI_COMM_SELF)`,** which ended the whole job. It now ends only the caller.
3. **The Fortran shrink variant hung.** Workers sleep, then send their result and ignore the error code. Our background thread had
   already seen the revocation, so the send failed and the result was never repeated. A library without a progress thread lets
   that send succeed, and fails the next receive, after which the worker repeats its task. Both are allowed. The first send after a
   remote revocation now succeeds and is discarded.

The Fortran shrink variant's answer differs because its master ignores the error code of the failed receive, and adds the previous
result again. The difference, 0.04447, is term 7 minus term 38 of its sum.

## Programs whose workers are killed

These ran with 10 workers on the same three sites and an `[mpi_reissue]` table. One worker at each site was killed during
the run. The reference is a run without faults under MPICH.

| Program | Outcome | `preflight` |
|---|---|---|
| mHM 5.13.1, DDS calibration of 10 domains | Status 0; `FinalParam.nml`, `FinalParam.out` and `dds_results.out` identical | Proposes the table that was used |
| HMMER 3.4 `hmmbuild`, 60 alignments | Status 0; identical models apart from their dates, in the order of arrival | Proposes the table, and names the final reduction |
| schwimmbad's `MPIPool`, three maps of 200, `portable_bytes` | Status 0; identical results | Proposes the table that was used |
| `hmmsearch`, one kill, its block and ready tags | Status 1, naming the `MPI_Send` of the hits | Says that it does not fit |
| `hmmsearch`, one kill, `"any"` tags | Killed in its first task: status 0 and all hits. Killed in its second: status 1 from `MPI_Finalize`, naming the send of the hits. | |

`hmmbuild` was refused at first, because it ends with an `MPI_Reduce` of the workers' CPU times. No runtime can tell that
from a sum of results, so `stateless_collectives` leaves the statement to the user.

## Libraries

mpi4py 4.1.2 builds with `MPI4PY_BUILD_CONFIGURE=1`, and an `mpi4py.futures` map gives MPICH's results across the three sites
with `portable_bytes`. Thirteen of Boost.MPI 1.74's own test programs pass on one host and across three sites of one ABI.
Across unlike ABIs twelve fail in a receive: by default Boost.MPI sends memory images of its objects, which are refused there. Boost
installs `MPI_ERRORS_RETURN` and then aborts, so nothing named the cause until each process printed its first conversion error.
Built without `BOOST_MPI_HOMOGENEOUS`, it packs its values, but still sends some as `MPI_BYTE`. With `portable_bytes`, the eight
test programs that were tried in that form pass across the three ABIs.

## Findings about MPICH 4.0.2

The conformance programs avoid two of its faults: `MPI_Reduce` with `MPI_IN_PLACE` at a root other than 0 crashed with 3,000 `long`s,
and Fortran's `MPI_Testany` did not return `MPI_UNDEFINED` as the index when no request was active. `MPI_Comm_create_group`
crashed with the group of a split communicator.

## Repeated after the changes to the replay

At 7447a66, with three stand-in sites at 20 Mb/s and 80 ms, 6 workers and three kill seeds each, all 12 runs had status 0:
mHM (4 kills a run) equal to MPICH; `hmmbuild` (6) equal to a run without MPI, apart from dates and order; schwimmbad (3)
and mpi4py.futures (4) equal to serial loops.

One misuse is not detected. A set-up message that has a task's tag and that the worker acknowledges is an answered task
by the table, so it is cut from the replay; up to 48 of 90 answers were wrong. `preflight` refuses such a table. Always
replaying the first exchange would cover only the first such message, and would cost every restart one task's time.

## Repeated for 0.4.0

With 8 ranks on the three stand-in sites, once each: Ostrich's ParticleSwarm equals its run on one host, and the four ULFM
variants give the answers above. With three kills each, schwimmbad, mpi4py.futures and `hmmbuild` equal their serial runs.
`hmmbuild` is refused without `result_tolerance = inf`, as in 0.3.0. mHM, `hmmsearch` and Boost.MPI were not repeated.
