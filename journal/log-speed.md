# Ingest rate of the result log

## Problem

The goal is 80% of the disk's synced sequential rate. All figures come from a shared 32-core virtual machine at
a load average of 35 to 380, where the disk's own rate varied between 1.0 and 3.7 GB/s from one minute to the next.
Versions were run alternately.

## A wrong roofline

Against a buffered write with one sync at the end, like `dd conv=fdatasync`, the first version reached 232 to
473%. That baseline ran at 0.3 to 0.6 GB/s. The benchmark now takes the better of direct writes and buffered
writes with immediate writeback.

## Writing a group

A standalone test wrote 1.26 GB in groups of 12 MiB with a sync after each, three times:

| Method | MB/s | CPU seconds |
|---|---|---|
| Buffered | 492, 648, 825 | 1.0 to 2.1 |
| Buffered, `sync_file_range` after each MiB (first version) | 1737, 1094, 1504 | 0.6 to 1.1 |
| The same with `fallocate` | 2049, 2333, 968 | 0.5 to 0.9 |
| Copy and direct write, 2 MiB at a time | 2183, 2171, 1663 | 0.25 |
| Copy and direct write, 12 MiB at a time | 2610, 2929, 2056 | 0.18 |
| The same with `fallocate` | 2452, 2705, 1958 | 0.19 |

Groups of 512 KiB or more now go through an 8 MiB aligned buffer; only their partial first and last pages use the
page cache. The price is that a reader or a lagging replica reads recent results from the disk.

## Each change

| Change | Measured with | Before | After |
|---|---|---|---|
| Direct writes | `log_benchmark`, MB/s | 1314, 1547, 1164 | 1590, 2125, 1561 |
| `RetainFreedBuffers` (as environment variables, in all processes) | `metacomm run`, 6 GB of 20 KB results, seconds | 6.7, 4.2, 4.7 | 3.2, 3.0, 3.2 |
| Read-ahead and huge pages for large results (not alternated) | cold read of 100 MB results, MB/s | 709, 594, 709 | 864, 933, 1042 |
| Copy the next 4 MiB on a second thread during the write (removed) | `log_benchmark`, MB/s | 1964, 1981, 1605, 1941, 1064 | 2356, 1524, 1509, 912, 846 |
| Reno instead of BBR inside the site (not adopted) | `metacomm run`, 4 GB, seconds | 3.5, 4.6, 2.1 | 4.8, 3.0, 2.1 |

- The guess was that credit windows limited real jobs. A profile showed the master's event loop faulting pages in
  and giving them back: malloc trimmed its heap after each group commit.
- The overlapped copy should win on an idle machine, but each 4 MiB waits for a thread to be scheduled. It is kept
  as `experiments/log_overlapped_direct_write.patch`.
- Reno saved about 11% of system time, with no visible effect on the elapsed time.

## On an idle machine

One 8-core virtual machine ran the workers, the gateways and the master, for 6 GB of 20 KB results. The writer thread
was timed over 3 GB: 0.2 s idle, 1.5 s in copy and write, 0.3 s in sync. Single runs vary by 10%, and the disk's own rate
by a factor of two within minutes (1.4 to 3.1 GB/s).

| Guess | Trial | MB/s |
|---|---|---|
| | Unchanged, `-O3` | 1540, 1568, 1576, 1359 |
| A convoy: one group takes the whole window, and the disk waits while the next arrives | Groups of at most 8 MiB | 1528 |
| The window is too small | 32 and 48 MiB (with the next row's change) | 1517, 1479 |
| The copy should overlap the write | A copying thread; pieces of 4, 2+6 and 3+10 MiB | 1465, 1432, 1530, 1381, 1388 |
| The sync should overlap the next write | Upper bound: no sync at all | 1684, 1479 |
| Both | Upper bound: no copy and no sync | 1750, 1649 |
| The copy is slow | At `-O1`, where `std::ranges::copy` was a loop over bytes | 1009 |

Only the last was a defect, in builds that do not vectorize the loop; the copy is now `memcpy`. A perfect pipeline would
gain 10 to 20%, at the price of several writes in flight in the code that decides what is durable, so it was not built.

The rest is the machine. A loop of only copy, direct write and sync, 8 MiB at a time, reached 2205 MB/s alone, 1441 beside
four processes that copy memory, and 1223 beside seven. The benchmark's probe, which does not copy or sync, fell from
about 2300 to 2112 and 1185. The job itself keeps four of the eight cores busy, so its rate equals that loop's under the
same load. The probe also wrote a third of the job's volume, which favoured it; it now writes all of it.

With results of 100 MB, the first is saved after 1.0 to 1.6 s, because eight workers fault in their buffers and their
fragments interleave. Huge pages for those buffers cut the system time from about 20 to 16.5 s, and did not raise the
rate (1197, 1189, 1176 against 1234, 1295, 1297), so they were not kept.

The suite gave 1508 MB/s and 64% for 20 KB on that machine. On a second one, with a disk of 3.0 to 3.8 GB/s, it gave 1912
and 1885 MB/s, which are 50% and 63%: the share depends more on the probe than on the job. Nothing here raised the rate of an `-O3` build.

## On 32 idle cores

The disk is virtual: its host copies each request from the guest's memory, one at a time. A standalone test wrote 3 GB
with direct writes, in six or more runs each:

| Source of the bytes | MB/s |
|---|---|
| One block of 16 MiB again and again, without syncs, as the benchmark's probe does | 2560 to 4700, median 3900 |
| New memory for each write, a sync after 16 MiB, no copy | 2070 to 3490, median 3300 |
| Copy, write and sync in sequence, as the log does | 1870 to 2900, median 2200 |
| Two or three threads that each copy and write, with or without `fallocate` | 1810 to 2920, median 2500 |
| The same with non-temporal stores | 1760 to 3010, median 2300 |

So a copy costs most of its time even where it overlaps the write. Upper bounds for the real job, 8 GB, two runs each (a
third was disturbed by the host), with probes of 2100 to 2570 MB/s:

| Trial | 20 KB results, MB/s | 100 MB results, MB/s |
|---|---|---|
| Unchanged: the writer copies and writes for 83% of the time, and syncs for 10% | 1889, 1849 | 1677, 1719 |
| Upper bound: no copy | 2295, 2224 | 1969, 2019 |
| Upper bound: no write at all | 2469, 2411 | 2133, 2003 |
| Groups of at most 6 and 8 MiB | 1784, 1832 | 1692, 1657 |
| 4 MiB instead of 1.5 in each worker's buffer | 2008, 1883 | |
| 12 MiB uncommitted instead of 24 | | 1588, 1671 |

Without any write, the limit is the event loops of the gateways and the master, whose profiles are socket copies and
checksums. The first 100 MB result also takes 0.8 s of a 7 s run.

The first bound promised 20%, so the pipeline was built: a second thread copies the next group into one of two aligned
buffers while the writer writes and syncs the other in place. It passed the log's simulator. In the suite, alternating:

| | 20 KB results, MB/s | 100 MB results, MB/s |
|---|---|---|
| In sequence | 1825, 1848, 1880 | 1750, 1675, 1783 |
| Pipeline | 1958, 1913, 1851 | 1760, 1663, 1607 |

The writer then waited for 15 to 20% of the time, and its writes were slower. Larger buffers in the workers, smaller groups
and less read-ahead on the sockets changed nothing. The pipeline costs 8 MB and a second state in the commit path, so it
was removed, and is kept as `experiments/log_copy_thread.patch`. The remaining step is to receive batches straight into
aligned memory, which needs their positions before their bytes arrive, or padding in the format.
