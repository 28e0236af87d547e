# Cliffs in MPI's performance

## Across sites

`benchmarks/transport/across_sites.py`, three runs on an idle 32-core machine.

| Case | Cause | Change | Before | After |
|---|---|---|---|---|
| Alltoall of one `int`, 640 ranks | A channel for each pair of ranks | Small parts pass through the sites' leaders | Over 150 s | 0.63 to 0.87 s; repeated, 0.28 s |
| 200 MB at 1 Gb/s and 80 ms | A fixed window of 4 MiB | Up to 40 MiB, limited to four bandwidth-delay products | 13% of the link | 48%; repeated, 78% |

The larger window alone gave 19% for the first message. A packet that was sent before the link was up had been lost, which
ended slow start. A loss with less than the minimum window in flight no longer counts.

The goal of 85% is missed. The offer, its acceptance and the data's own delay take 0.24 s, which caps this message at 87%,
and the gateway measures 121 MB/s of payload on the link. On first use, its rate also doubles for 1.3 s, from 10 Mb/s.

## On one host

`benchmarks/transport/compare.py --modes host` runs the same program. These are medians of five alternating runs, or seven
with two ranks, on an 8-core virtual machine, in microseconds, against conda-forge's builds. "Before" lacks the changes of the
last table. The placement of the virtual cores changes all small timings by up to a factor of three.

| Operation | Ranks | Before | metacomm (range) | MPICH 4 | Open MPI 4.1 |
|---|---|---|---|---|---|
| Allreduce, 1 MiB | 6 | 331 | 326 (300-404) | 740 | 941 |
| Bcast, 1 MiB | 6 | 186 | 170 (151-212) | 185 | 479 |
| Barrier | 6 | 3.02 | 1.85 (1.76-2.16) | 1.60 | 1.56 |
| Ibarrier and Wait | 6 | 3.89 | 2.48 (2.33-3.10) | 4.26 | 2.38 |
| Bcast, 8 bytes | 6 | 1.69 | 0.73 (0.70-0.79) | 1.53 | 0.85 |
| Allreduce, 8 bytes | 6 | 3.52 | 2.08 (1.72-2.55) | 1.55 | 2.04 |
| Reduce, 8 bytes | 6 | 2.60 | 0.76 (0.68-0.93) | 2.20 | 1.08 |
| Gather, 8 bytes | 6 | 0.86 | 0.66 (0.54-0.78) | 2.23 | 1.07 |
| Scatter, 8 bytes | 6 | 1.69 | 0.84 (0.78-1.28) | 1.97 | 0.90 |
| Allgather, 8 bytes | 6 | 4.57 | 2.53 (2.36-3.12) | 4.49 | 2.06 |
| Alltoall, 8 bytes | 6 | 4.82 | 2.98 (2.50-3.42) | 5.90 | 2.31 |
| 16 messages of 4 KiB | 2 | 16.1 | 12.0 (6.0-13.0) | 10.9 | 39 |
| 100,000 Isend and a Waitall | 2 | 90,300 | 38,900 (30,900-50,000) | 39,900 | 2,300,000 (one earlier run) |

The first changes:

| Change | Reason |
|---|---|
| A communicator of at most 32 ranks in one site uses recursive doubling, and reduces large arrays in slices | The trees of the site-aware algorithms stored the whole array at each level. |
| Large blocks and queue buffers are reused | The allocator returned them to the kernel after every operation. |
| Waitall resumes its scan at the first pending request | The scan was quadratic: 29 s for 100,000 sends. |
| A rank whose yield is contended moves to another processor once, before it stops spinning | Socket wake-ups had put all eight ranks on one processor, where they stayed: a barrier took 94 to 143 us on an idle 32-core machine. With 16 ranks on two cores and 32 on eight, timings stayed within their ranges. |
| The thread of non-blocking collectives polls each millisecond, and a waiting caller runs the operation itself | Waking the thread made an Ibarrier take 22 to 54 us. |

A cache line takes about 0.25 us from one group of cores to another, and a message about 1,900 instructions to send and
receive. The later changes cut both. Figures marked "busy" are from a loaded 32-core machine, with real-time priority.

| Change | Effect |
|---|---|
| A shared-memory stream is permanent: nothing is retained or acknowledged. If its socket breaks, the ranks poll every 2 ms. Early messages come from a pool, and a complete send needs no request. | Measured together, busy: Waitall 111 to 77 ms; barrier of two 1.10 to 0.83 us |
| A record's prefix names its pass through the ring. Clearing the next prefix ahead had cost the reader a second miss. | Barrier of two, busy: 0.83 to 0.48 us |
| The root of up to eight ranks sends or receives small values directly | Bcast and Reduce in the table |
| An all-to-all round stages its records, prefetches their lines and then writes them | Allgather 2.96 to 2.30 us. It slowed Scatter from 0.81 to 1.08 us, so only such rounds do it. |
| Recursive doubling with operands on the stack | Allreduce, busy: 2.5 to 2.1 us |
| Credit also ends a send beyond the window, whose match then needs no answer | The sender's Waitall, busy: 23 to 15 ms; the receives: 17 to 8 ms |
| A rank moves to another processor only after three contended yields in a row. After one, a background thread made it move onto another rank's core. Later than the table of timings. | Eight ranks on eight cores: Ibarrier 4.6 to 3.2 us, Bcast of 1 MiB 324 to 203 us. A ring of 16 ranks on two cores: 33 to 23 us per hop. |
| A leaf of a broadcast receives into its buffer | 1 MiB between two ranks, busy: 96 to 60 us |

| Tried and dropped | Result |
|---|---|
| One all-to-all round for Barrier and Allreduce | Barrier of six, busy: 2.8 us, and 2.2 us with staging, against 1.9 us by recursive doubling. Stores commit in order, so their misses did not overlap. |
| Prefetching every ring before a poll, or the reply's line after a receive | Within the noise |
| Prefetching all lines of a 4 KiB record | 17 us against 12 |
| `std::ranges::copy` for payloads | GCC 12 does not make it a `memmove` from constant bytes: a 1 MiB broadcast took 375 us instead of 60. |

The writer of a one-way flow prefetches eight lines ahead. Its gain is uncertain: Waitall went from 64 to 61 ms, within the
noise, and the first 45,000 sends, busy, from 11.5-13.9 to 7.2-11.6 ms.
