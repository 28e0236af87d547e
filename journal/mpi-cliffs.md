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

`benchmarks/transport/compare.py --modes host` runs the same program. These are medians of three alternating runs on an
8-core virtual machine, in microseconds, against conda-forge's builds. The placement of the virtual cores changes all
small timings by up to a factor of three.

| Operation | Ranks | metacomm | MPICH 4 | Open MPI 4.1 |
|---|---|---|---|---|
| Allreduce, 1 MiB | 6 | 325 | 728 | 1,009 |
| Bcast, 1 MiB | 6 | 217 | 202 | 500 |
| Barrier | 6 | 2.7 | 1.7 | 1.4 |
| Ibarrier and Wait | 6 | 3.5 | 4.0 | 2.1 |
| Bcast, 8 bytes | 6 | 1.4 | 1.5 | 0.73 |
| Allreduce, 8 bytes | 6 | 3.1 | 1.5 | 1.9 |
| Allgather, 8 bytes | 6 | 4.1 | 3.7 | 1.9 |
| Alltoall, 8 bytes | 6 | 4.0 | 5.8 | 2.3 |
| 16 messages of 4 KiB | 2 | 8.8 | 10.5 | 28 (one run) |
| 100,000 Isend and a Waitall | 2 | 93,000 | 50,000 | 2,300,000 (one run) |

An earlier single run, with the cores close together, had 12.7 against MPICH's 3.2 for the 4 KiB messages: each is also
copied for retransmission. The small collectives and Waitall miss their goals by about a factor of two. Their profiles are
flat: locks, request objects, allocations, and a fence for each message, which lets a receiver sleep.

| Change | Reason |
|---|---|
| A communicator of at most 32 ranks in one site uses recursive doubling, and reduces large arrays in slices | The trees of the site-aware algorithms stored the whole array at each level. |
| Large blocks and queue buffers are reused | The allocator returned them to the kernel after every operation. |
| Waitall resumes its scan at the first pending request | The scan was quadratic: 29 s for 100,000 sends. |
| A rank whose yield is contended moves to another processor once, before it stops spinning | Socket wake-ups had put all eight ranks on one processor, where they stayed: a barrier took 94 to 143 us on an idle 32-core machine. With 16 ranks on two cores and 32 on eight, timings stayed within their ranges. |
| The thread of non-blocking collectives polls each millisecond, and a waiting caller runs the operation itself | Waking the thread made an Ibarrier take 22 to 54 us. |
