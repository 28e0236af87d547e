# Site-aware collective operations

## Problem

A link has 80 ms of delay and 20 Mb/s, so the time of a collective operation is set by how many links its longest chain
crosses and by how often the same bytes cross one. A rank in the middle of a tree may also have an ABI that cannot hold the
values it forwards.

## Design

Only one rank of each site talks to other sites. Ranks forward *blocks*: packed values in their sender's formats, with the
type. A refusal travels as an error block, so no rank waits for a value that will never come. These alternatives were rejected
by reasoning, and not built:

| Option | Why not |
|---|---|
| Build collectives on typed sends and receives | Each hop converts. A ppc32 rank would refuse a `long` on its way from x86 to ARM. |
| Allreduce as Reduce and Bcast | Two link delays. It is kept for arithmetic that differs between architectures. Otherwise the sites' leaders exchange partial results and each combines them in the same order. |
| Reduce `long` in each site's own width | The partial sum of a 32-bit site overflows although the root could hold the total. It is computed in 64 bits. |
| Gather every part through the site's leader | A 32-bit leader would hold its whole site's data. Only parts of up to 4 KiB are bundled. |
| Agree on a new communicator's id by messages | One or two link delays for each `MPI_Comm_dup`. The id is a hash of the parent's id and a creation count. |

## Measurements

`python3 -m benchmarks.collectives`: 48 ranks in three network namespaces on the packet-level link, with stand-in ABIs. The time
runs from a common start until the last rank leaves. Every result is checked. All runs were confined to 8 cores of a machine
with a load average of 80 to 150. The limit is one link delay plus the bytes that must cross one link. "Tuned" is the best for
each row of Open MPI 4.1's default, `han` and linear algorithms, the last two with a 2 MiB eager limit; no one setting wins all rows.

Sites of 13, 22 and 13 ranks, the lab's proportions. Median (range) of 9 timings from 3 alternating runs, in seconds:

| Operation, bytes per rank | Limit | metacomm | Open MPI default | Ratio | Tuned | Ratio |
|---|---|---|---|---|---|---|
| Bcast, 8 | 0.080 | 0.089 (0.083-0.108) | 0.174 | 1.96 | 0.095 | 1.07 |
| Bcast, 1 MiB | 0.499 | 0.648 (0.572-0.754) | 4.961 | 7.7 | 4.652 | 7.2 |
| Allreduce, 8 | 0.080 | 0.092 (0.087-0.190) | 0.331 | 3.6 | 0.172 | 1.87 |
| Allreduce, 256 KiB | 0.185 | 0.347 (0.281-0.730) | 6.505 | 18.7 | 3.001 | 8.6 |
| Gather, 8 | 0.080 | 0.086 (0.082-0.095) | 0.170 | 1.98 | 0.086 | 1.00 |
| Gather, 20,000 | 0.256 | 0.269 (0.266-0.299) | 2.345 | 8.7 | 0.377 | 1.40 |

The first measurement used three sites of 16 ranks, on the wrong guess that the split would not matter. Open MPI's power-of-two
trees then coincide with the sites. Median of 3 timings from one run:

| Operation, bytes per rank | Limit | metacomm | Open MPI default | Ratio | Tuned | Ratio |
|---|---|---|---|---|---|---|
| Bcast, 8 | 0.080 | 0.096 | 0.120 | 1.25 | 0.103 | 1.07 |
| Bcast, 1 MiB | 0.499 | 0.637 | 0.922 | 1.45 | 0.735 | 1.15 |
| Allreduce, 8 | 0.080 | 0.094 | 0.235 | 2.5 | 0.170 | 1.81 |
| Allreduce, 256 KiB | 0.185 | 0.320 | 0.704 | 2.2 | 0.704 | 2.2 |
| Gather, 8 | 0.080 | 0.090 | 0.089 | 0.99 | 0.087 | 0.97 |
| Gather, 20,000 | 0.208 | 0.263 | 1.728 | 6.6 | 0.344 | 1.31 |

Wherever the tuned ratio is below 2, Open MPI is itself within 2.2 times the limit. The large Allreduce is furthest from its
limit; why was not profiled. Its trees inside a site store and convert the whole array at each level.

With 641 ranks (171, 300 and 170) on emulated links, one run: an 8-byte Allreduce took 1.16 s the first time, while connections
opened, and then 0.11 to 0.34 s; Allgather 0.18 s; `MPIX_Comm_agree` 0.10 s on rank 0.
