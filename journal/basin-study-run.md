# The basin study at its full size

## The question for a run on many machines

No study has run with more than 48 workers. Does a million events in four stages reach 90% of its limit on 640 hosts of 32 workers, and if not, which thread,
disk or rule stands in the way? One machine cannot answer. Each worker has a tracer and a reaper for each stage, so the run has 140,000 processes, and starts 2,600
members a second. Its three stores need disks of their own.

[The commands](../docs/benchmarks.md#the-basin-study) are in the manual. The two runs took 90 core-hours on 37 virtual machines, whose traffic passes through tunnels
on their own cores, and whose processors differ by up to a factor of two. Each figure is from one run.

A second series asks what only that size shows of the whole target, with GPUs and members on several nodes: how much of the cores' time is lost in the gateways and
their stores, which the simulation lacks, and whether the scheduling changes that gain in a simulation of 32 hosts also do on 640.

## What is scaled

| | The target | Here |
|---|---|---|
| Events; hosts and workers; links | A million, 15% in 2D; 640 of 32; 20 Mb/s and 80 ms | The same |
| Length; each site's outage | Three weeks; a day | 500 s of work; 24 s. The factor is 3,600. |
| Members | One core to four nodes, GPUs | 1, 4, 8 or 32 cores. Medians of 1.4 s, 9 s in 2D, and 0.9 s; at most 81 s. They sleep. |
| Allocations | 12 hours, which would be 12 s | 200 s, for each host. The longest member takes 40% of one. |
| Output; stores | 100 TB, 20 times the links; a fraction | 65.5 GB, 25 times what the two links to the master's site carry in the limit's time; 7.3 GB at each site |
| Host deaths | Dozens | 33, of 40 s each |

Nothing in metacomm is scaled, so its 20 s until a silent host is declared dead stand for 20 hours, and its threads get 3,600 times the real rate of events.
Two things differ from the target's set-up:

- **No `replica_sites`.** They need ssh between the machines, which these do not offer, and manual sites cannot be `replica_sites`. So nothing was saved during the outage of the master's site, and the driver repeated `metacomm run` after it.
- **No shared file system.** Every stored field passes through its site's first gateway, where a cluster's workers would write and read it themselves.

## Where the time goes

The second run, at commit f1d31ea1 with the changes 1 to 3 below, took **881 s. The limit is 526 s, so it reached 60%, and misses the goal of 90%.** The limit is the time
in which the hosts that are up can sleep for the members' 8.1 million core-seconds. No list schedule is shorter. The first member started after 9.7 s, and the last ended after 763 s.
All 1,300,040 values, all 1,700,000 skips and the 716,800 cells of the maps equal NumPy's. The master's machine lacked libnetcdf, which the run reported only at its end; a resume of 25 s, which is not counted, wrote the file.

Times at which that share of a stage's members had ended:

| Stage | Members | Finished | Executions | 50% | 90% | Last |
| --- | --- | --- | --- | --- | --- | --- |
| spinup | 40 | 40 | 40 | 10.8 s | 12.4 s | 14.6 s |
| runoff | 1000000 | 1000000 | 1019618 | 289.3 s | 537.6 s | 651.1 s |
| flood | 150000 | 150000 | 160803 | 353.3 s | 603.0 s | 761.5 s |
| loss | 150000 | 150000 | 153196 | 358.8 s | 626.5 s | 762.8 s |

| Cores' time | home | legacy | arm | To 90% of the work, at 591 s | After |
| --- | --- | --- | --- | --- | --- |
| Computing: first executions | 81.8% | 71.9% | 74.5% | 75.2% | 17.0% |
| Their time beyond the sleep | 0.0% | 0.0% | 0.0% | 0.0% | 0.0% |
| Repeated executions | 0.1% | 1.7% | 0.4% | 0.9% | 0.2% |
| Interrupted executions, at half their length | 2.9% | 3.2% | 2.3% | 2.9% | 0.4% |
| Hosts that are down | 4.6% | 4.3% | 4.3% | 4.4% | 0.0% |
| Waiting | 10.6% | 18.8% | 18.4% | 16.5% | 82.4% |

The members' own trace cannot divide "Waiting" into staging, storing and idling. By time, about 3 points of the 16.5 are the first 30 s, 3 are the minute after the master's outage, in which legacy's store was full, and
the rest is spread evenly. No thread was saturated on average, and the hosts' machines were over 60% idle.

| Busiest thread | Share of a core | Peak memory |
|---|---|---|
| The master's progress thread; its planner | 49%; 35% | 506 MB until the outage, 550 MB at 751 s, 946 MB while it writes the summary |
| A dispatching gateway's loop; its store's disk thread | 45 to 58%; 21 to 47% | 350 MB at first, and 850 to 1,200 MB in the tail |

## Why the last were last

| Period | Lost | Cause |
|---|---|---|
| Until 591 s | 118 s | The table above |
| 591 to 763 s | 119 s | Long 2D members that started among the last, on hosts whose allocation then ended. Row 949601 started at 614 s, and ran again from 680 to 761 s; the trace lacks the time at which its year was decided. Row 781734 had its input only at 602 s. |
| 763 to 881 s | 118 s | The last folds. One of them, with the last 412 members, ran for over 72 s while 20,479 workers were idle. Its links carried 0.15 of their 2.5 MB/s, and it used a second of processor time: it appears to read the fields of other sites one after another, with a round trip for each. |

## The first run, and the walls

The first run, at commit 1db32ae8 with only change 1, was stopped after 486 s. It had 29% of the cores computing, and 14% at legacy.

| | Symptom | Cause | Change | Effect |
|---|---|---|---|---|
| 1 | Found by reading, before the first run | A stored field took two calls of `CreateDirectories`, which syncs every ancestor: about 16 syncs, on the gateway's one disk thread | 3 syncs, and 16 uploads at once | Not measured by itself |
| 2 | All three dispatchers at 100% of a core, over half of it in `HostPacker` | A pass over 9,600 workers outlasted its interval of 250 ns for each, so every turn of the event loop had one | The interval grows with the site | With 3: from 74-92% of a core over the run to 45-58% |
| 3 | Legacy saved 300 results a second, while its workers counted as running | Each upload needs several turns of that loop, and only 32 were admitted, also of 4 kB | Uploads are admitted by their size, up to 256 | With 2 and 4: legacy computes for 72% of the time, not 14% |
| 4 | No 2D member started for 240 s | The events were added basin by basin, as the spin-ups ended, so no year was complete | [The order of members](../docs/internals/planner.md), in commit 66151a1c | 9,000 had ended after 74 s |
| 5 | After the master's restart, 310,000 events moved to its own site, and legacy ran dry | Probably that a new master knew no site's size when it spread the groups | Preferred sites are logged, in the same commit | Did not recur |

The guess before the runs was that the planner's thread or the gateways' bandwidth would be the wall. Neither was.

## What stands in the way

1. **Folds over a link,** 13% of the run's time. They need to request their remote inputs together.
2. **The tail,** 14% of it. Whether a 2D member runs is known only once its year is decided, so the last years' long members start last. All cheap events must end well before the study does.
   3% of the cores' time goes to executions that were interrupted, mostly by the 2,511 expiries.
3. **The steady loss** of about a tenth. It was not divided. The candidates are the hosts that are reserved for larger members, up to 95% of them, the drain before each time limit, and the gateways' stores.
4. **Work that grows with the queue.** Each refit of the durations predicts all 800,000 open events again, on the planner's thread, which was half of its time. Each directive splits all queued units by
   class, a quarter of the progress thread's. In the first run, the check of contexts took over half of that thread's time. A pass of `HostPacker` still visits every worker.
5. **Memory.** The master replays the study a second time to write the summaries. The gateways' growth in the tail was not traced; they had fetched 3 GB from each other's stores.

## A restart of the master

`benchmarks/study_planner.py size` has a million rows and 3 million results, in a log of 460 MB. On a machine with a load of 100 to 180 on 32 cores, at `-O3`, three restarts each and not alternately:

| | Before | With the index |
|---|---|---|
| Processor time until the next result | 19.8 to 22.9 s | 5.0 to 5.3 s |
| Wall time, under that load | 23 to 31 s | 13 to 16 s |
| Peak memory | 557 MiB | 408 to 421 MiB |

Before, the planner's replay took 10 s, most of it in cache misses and in the set of open units, since results arrive in random order. Another 8 s read every result again for its blobs, and the
master kept 150 bytes for each of those for ever. Now the [index](../docs/internals/planner.md#the-index) has the outcomes sorted by unit, and released results are neither read nor kept.
A snapshot of the planner's own state would save the remaining 2.6 s of its thread, but every change of the planner would change its format, and an edit of the study needs the replay anyway.
The goal of 5 s is not shown. In the full-size run, with 813,000 results, the repeated `metacomm run` saved results after 4 s and planned after 8 s.

## Large tables

20 million rows of 70 bytes, one run at `-O3` under a load of 110. The earlier figures are from an idle machine.

| | Before | Now | Goal |
|---|---|---|---|
| First member | 54 s | 24 s | 10 s |
| Launcher; master; a reader | 6.3; 2.9; 2.8 GiB | 1.6; 1.6; 1.5 GiB | 512 MB |
| `--append` of 10 rows | 88 s and 9.1 GiB | 43 s and 4.3 GiB | Its own rows |

The parser now packs the rows into the text that it reads, skips the conversions that plain numbers do not need, and a loaded table refers to the file's contents. So each process has the table once. All three goals are
missed, since they need rows that stay on disk, in a file that can be extended. Mapping `table.bin` was rejected: a file that is replaced on NFS would end the process, and later damage would pass unnoticed.
It needs blocks with checksums, and callers that do not keep views of rows. Each stage of a study still parses its table; a million rows in four stages start in 2.3 s.
