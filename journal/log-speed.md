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

## What remains

In a real job no thread is saturated: the master's loop uses 0.35 core and each gateway 0.4. Copy, write and sync
of a group run in sequence, and the master admits only 24 MiB of uncommitted data to stay within 64 MB, so every
scheduling delay idles the disk.
