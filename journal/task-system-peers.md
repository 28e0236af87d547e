# Studies and resources against TaskVine and Dask

## Problem

Two goals had no measurement: the study `selection` at twice the speed of the better of TaskVine and Dask, and mixes of resources at one site at least as fast as
tuned TaskVine. Both are missed. [benchmarks.md](../docs/benchmarks.md#against-taskvine-and-dask) has the method and the tuning.

TaskVine was 7.16.4 and Dask 2026.8.0. metacomm was commit 5e374ed5 at `-O1`, with its log and encryption. The peers were tuned on seed 1, and measured on seeds from 101.
The machine had 32 cores and a load average of 44 to 188, which adds seconds to any system's start. All files were on tmpfs, so metacomm's syncs cost nothing.

## What is not compared

The study's allocations end at all three sites at once, every 46 s. Temporary files and Dask's results exist only in workers, so each expiry would erase all
intermediate data. A user would add a persistent worker or a shared directory at each site, and the driver would need its own handling of lost hosts and cuts. That was not
written, and the peers were not run with faults. All three run without faults, time limits and store limits. The durability and recovery of metacomm earn nothing here.

Emulated hosts cannot use the packet-level link, so metacomm has one host of 16 workers at each site. Only metacomm emulates the sites' ABIs. The mixes have no GPUs, no members on
several nodes, and no allocations.

## The studies

Seconds, for the seeds 101, 102 and 103. Every value and map equals the reference.

| `selection` | 101 | 102 | 103 | After the last member | MB on all links |
|---|---|---|---|---|---|
| The list schedule | 82.2 | 82.2 | 78.4 | | |
| metacomm | 99.8 | 91.0 | 87.0 | 3.6-6.9 | 26-28 |
| TaskVine, placed by the driver | 93.6 | 90.2 | 85.3 | 0.2-1.1 | 37-45 |
| Dask, placed by the driver | 88.7 | 94.1 | 83.2 | 0.2-0.7 | 26-32 |
| TaskVine, placed by its scheduler | 102.2 | 105.4 | 99.3 | 5.5-9.8 | 204-225 |
| Dask, placed by its scheduler | 103.5 | 95.3 | 95.2 | 0.2-13.8 | 61-89 |

**No system can reach the goal on this study without faults.** The better peer takes 1.06 to 1.10 times the list schedule, which transfers nothing, and twice its speed is less time than the
members' work. The links do not limit it: all its output is 144 MB, and the three links carry 1,300 MB in 88 s, counting both directions. TaskVine's own scheduler sends eight times metacomm's bytes, and loses only 2 to 16%.
A factor of two needs faults, or a study whose intermediate data exceeds the links, and a peer that is not placed by hand.

metacomm's loss is its tail. In a further run of seed 101 (91.2 s at a load of 130), 47 or 48 cores were busy from 5 s to 80 s, and 4.8 s followed the last member:

| Seconds from the last member's end | |
|---|---|
| -3.0 to -1.8 | The sites' last floods end. Later stages go first, so few losses are left. |
| 1.8 to 2.8 | The remote sites' last partials begin to arrive, about 5 s after their last floods. This interval was not divided further. |
| 4.3 | 2.9 and 2.5 MB have arrived. |
| 4.5; 4.8 | The maps are written; the command exits. |

The peers' driver runs all floods before any loss. The losses are about 8 s of work that no summary reads, and the reductions and their transfer are hidden behind them. If a member's path
included the fold and transfer of its summary, metacomm could do the same, and gain up to 4 s. In two of the three runs, 13 and 15 of the 1,804 members also ran twice.

| `grids` | 101 | 102 | 103 | After the last member | MB on all links |
|---|---|---|---|---|---|
| The list schedule | 87.4 | 91.2 | 87.0 | | |
| metacomm | 98.3 | 102.0 | 98.0 | 8.4-8.8 | 18-24 |
| TaskVine, placed by the driver | 99.0 | 102.3 | 100.0 | 8.8-9.5 | 5.1 |
| Dask, placed by the driver | 104.2 | 115.2 | 103.5 | 8.7-9.0 | 6.0 |

All three wait for one summary from each remote site. metacomm's further bytes cross while the members compute. No system lets the master's site compute during the last transfer, which
would gain up to 3 s. Dask kept only 30 to 45 cores busy in the first half of several runs; the cause was not found. The peers' own schedulers were not run on `grids`.

A first series was unfair to metacomm, at 107.7, 108.8 and 103.8 s against TaskVine's 102.4, 103.7 and 99.5 s. Its summary had the default statistics, with a standard deviation and a minimum that the peers
did not compute, and 15 s followed its last member. All three now compute the same.

## Tuning the peers

Single runs of `selection` on seed 1, whose list schedule takes 82.9 s. The load changes them by as much as the tuning does.

| Driver | TaskVine | Dask |
|---|---|---|
| The system's scheduler places the members | 107.5 | 105.5 |
| The driver places them; longest first in each stage | 94.8, 96.8 | 100.6 |
| Short runoffs in the order of their years, losses may change sites, zstd in Dask; one member waits on each host | 97.0 | 105.1 |
| The same with two waiting: chosen | 95.3 | 110.1, 91.9 |

With the longest runoffs first, every year is completed at the end of that stage, and a quarter of the cores idled for 10 s. TaskVine's manager fetches an output file with a blocking
round trip, so values return on standard output. On the shared disk, its workers once stalled together for seconds, so all systems were moved to tmpfs.

## The mixes

| Random mix | 101 | 102 | 103 |
|---|---|---|---|
| The bound from core-seconds and memory | 40.4 | 41.8 | 50.3 |
| metacomm | 49.4 | 57.2 | 64.1 |
| metacomm, with the duration as `--priority` | 49.8 | 54.2 | 63.0 |
| TaskVine without priorities | 49.8 | 50.7 | 62.1 |
| TaskVine, longest first | 44.9 | 48.6 | 57.2 |
| TaskVine, by duration times the share of a host | 45.2 | 49.7 | 57.7 |

Largest first took TaskVine 59.2 s on seed 1, against 43.0 s for longest first. Further runs of seed 102 show the busy cores, of 64:

| | Seconds | Busy cores in each 4 s |
|---|---|---|
| metacomm | 60.4 | 45 16 23 33 41 55 50 38 44 63 64 63 63 64 13 |
| metacomm with priorities | 56.7 | 57 58 49 48 47 37 55 60 61 31 55 52 48 17 |
| TaskVine, longest first | 48.4 | 57 59 63 63 63 64 63 61 52 32 39 53 2 |

From 4 to 16 s, metacomm left about half to three quarters of the cores and at least 38% of the memory idle, while one-core members waited. Members of one core and 14 to 18 s started only at 40 s, and one of 10 s at 49 s.
The probable cause is that large members go first and reserve hosts, on which a long small member still runs. With priorities, nothing of a lower priority may backfill a reservation. No experiment
has confirmed either. TaskVine reserves nothing: it starts whatever fits, and its large members wait until the end. That is faster for a finite table, but does not bound a large member's wait.

| 95 and 5 members | At a load of about 180 | At about 113 |
|---|---|---|
| metacomm | 18.9, 19.5, 21.4 | 16.2, 18.2, 16.4 |
| TaskVine without priorities | 16.4, 16.0, 16.7 | 15.5, 15.5, 15.3 |
| TaskVine, largest first | 16.3, 17.3, 16.8 | 15.6, 15.6, 15.6 |

At the lower load, the members span 15.6 to 15.7 s with metacomm, and 15.2 to 15.5 s with TaskVine. Most of the loss is outside them: 0.4 to 0.6 s before the first, and 0.15 s after the last, once 2.1 s.
TaskVine needs 0.02 s before the first, and its shutdown is not counted.
