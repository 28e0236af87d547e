# The basin study at its full size

## The question for a run on many machines

Does a million events in four stages reach 90% of a list schedule on 640 hosts of 32 workers, and if not, which thread, disk or rule stands in the way? One machine cannot
answer. Each worker has a tracer and a reaper for each stage, so the run has 140,000 processes. Its three stores need disks of their own. The simulation lacks the gateways and
their stores, and takes minutes for 32 hosts, so it cannot tell whether a gain holds on 640.

The question for two more runs: does the study still end exactly after about 200 bug fixes that never ran at this size, what did they cost, and what do the later changes for speed gain?

[The commands](../docs/benchmarks.md#the-basin-study) are in the manual. A run takes about 70 core-hours on 37 virtual machines, whose traffic passes through tunnels
on their own cores, and whose processors differ by up to a factor of two. Each figure is from one run.

## What is scaled

| | The target | Here |
|---|---|---|
| Events; hosts and workers; links | A million, 15% in 2D; 640 of 32; 20 Mb/s and 80 ms | The same |
| Length; each site's outage | Three weeks; a day | 1,260 s; 57 s. The factor is 1,440. |
| Members' times | Not published | Lognormal, with medians of 1.1 s, 7.6 s in 2D and 0.8 s, which stand for 27 minutes, 3 hours and 18 minutes. The longest takes 45 s, and 68 s at the slowest site. They sleep, and the time is a cell of the row. |
| Sizes in 2D | One core to four nodes, 96 GB, a GPU | 1, 4, 8 or 32 cores, 2 or 4 nodes, and 2 to 96 GiB on hosts of 128. 2% need a GPU, which only `arm` has. Memory and GPUs are declared and scheduled, but not used. |
| Allocations | 12 hours, which would be 30 s | 300 s, for each host: a factor of 144, since a renewal takes real seconds |
| Output | 100 TB, 20 times the links | 129 GB, 20 times what the two links to the master's site carry in 1,260 s. The factor is 780. |
| Stores | A fraction | 14.3 GB at each site, a third of the output together. A 2D grid is stored twice, so they hold a sixth of those. |
| Host deaths | Dozens | 33, of 40 s each |

Nothing in metacomm is scaled, so its 20 s until a silent host is declared dead stand for 8 hours, and its threads get 1,440 times the real rate of events.
Two things differ from the target's set-up:

- **No `replica_sites`.** They need ssh between the machines, which these do not offer, and manual sites cannot be `replica_sites`. So nothing was saved during the outage of the master's site, and the driver repeated
  `metacomm run` after it, as a service manager would. [The takeover](#the-takeover-on-one-machine) ran on one machine.
- **No shared file system.** Every stored field passes through its site's first gateway, where a cluster's workers would write and read it themselves. A member on several nodes holds them all, but runs no process on the others.

The *limit*, 1,259 s, is the time in which the hosts that are up can sleep for the members' core-seconds. The *list schedule*, 1,298 s, knows every duration, fault and time limit, has unlimited stores, and
needs no time for transfers or summaries.

## The third and fourth runs

Both have the second run's seed, faults and machine sizes, with packets of 60,000 bytes. The third has the bug fixes. The fourth also has the changes to [the schedule](basin-study-schedule.md),
[the gateways](gateway-store-rate.md) and [the observer](observer-stops.md), which were not separated at this size. They were guided by the third run, so the seed is not a fresh one. The list schedule takes 1,298 s, and the limit 1,259 s.

| | Second: a9b77b91 | Third: 364b0b2d | Fourth: 1c769ffa |
|---|---|---|---|
| From the launch to the exit | 1,617 s | 1,470 s | **1,416 s** |
| Share of the list schedule (goal 90%); of the limit | 80%; 78% | 88.3%; 85.6% | **91.7%**; 89.0% |
| The first member starts; the last ends | 9.0 s; 1,559 s | 3.8 s; 1,433 s | 3.5 s; 1,376 s |
| From then to the exit | 58 s | 37 s | 39 s |
| Computing, until 90% of the work | 78.4% | 84.7% | 87.7% |
| Staging and storing; idle | 12.6%; 2.1% | 4.6%; 4.4% | 3.6%; 2.2% |
| The master's peak until the last member; at the end | 534; 935 MB | 610; 1,004 MB | 489 MB; not sampled |
| A dispatching gateway's peak | 783 to 1,222 MB | 561 to 1,001 MB | 445 to 674 MB |
| Its busiest thread, as a share of a core | 38 to 64% | 27 to 47% | 23 to 34% |

In each, the exit status was 0, and all 1,300,040 values, 1,700,000 skips and 1,455,552 cells equal NumPy's. Each run had other machines, whose speed was not calibrated. The third's were probably faster than the second's: its
gateways saved 9,000 results a second, not 4,000. So the cost of the bug fixes cannot be read from these runs, and part of the fourth's gain may be its machines.
Memory is sampled every 5 s. The fourth master's last sample, 485 MB, precedes the summary's file by 2 s, so its peak while it wrote that is unknown.

The fourth run's stages:

| Stage | Members | Executions | 50% | 90% | Last |
| --- | --- | --- | --- | --- | --- |
| spinup | 40 | 40 | 4.7 s | 7.6 s | 8.7 s |
| runoff | 1000000 | 1003771 | 287.7 s | 1093.5 s | 1262.5 s |
| flood | 150000 | 151428 | 754.1 s | 1304.2 s | 1372.6 s |
| loss | 150000 | 150327 | 755.9 s | 1306.0 s | 1376.2 s |

| Cores' time | home | legacy | arm | To 90% of the work, at 1231 s | After |
| --- | --- | --- | --- | --- | --- |
| Computing: first executions | 87.6% | 87.8% | 87.5% | 87.7% | 64.8% |
| Repeated executions | 0.0% | 0.1% | 0.0% | 0.0% | 0.0% |
| Interrupted executions, at half their length | 0.7% | 0.8% | 0.7% | 0.7% | 0.0% |
| Hosts that are down | 4.9% | 4.8% | 4.8% | 4.8% | 0.0% |
| Assigned, but not running: staging and storing | 4.2% | 3.3% | 3.5% | 3.6% | 3.0% |
| Between allocations | 0.8% | 0.9% | 0.9% | 0.9% | 0.1% |
| Idle | 1.7% | 2.4% | 2.5% | 2.2% | 32.1% |

The master's two busiest threads took 25 to 43% of a core each. The gateways' machines were 77% idle and waited 3% for their disks, and the hosts' were 75% idle.

What stands in the way of its 156 s beyond the limit:

| Period | Lost | Measured |
|---|---|---|
| Until 1,231 s | About 90 s | In steps of 47 s, the sites mostly computed for 92 to 99% of the time, but for 75% in the first. During another site's outage it was 74 to 95%, and 69 to 81% during the master's. |
| 1,231 to 1,376 s | About 25 s | `legacy` had no queued member from 1,346 s, while the others had 4,400, whose inputs were in their stores. The last row was a 2D member of 48 s at `legacy`, the slowest site. |
| 1,376 to 1,410 s | 34 s | 7 GB were still in the stores. `home` had at most 14 folds at a time, and its last ended 12 s after those of the others. The earlier reduction of incomplete groups did not shorten this. |
| 1,410 to 1,416 s | 6 s | The launcher's exit, which includes its check of the stored fields |

The third run's end is analysed [with the schedule](basin-study-schedule.md#problem). In both, the status [called equal hosts slow](bugs/faults/host_with_long_members_is_named_slow.md).
The rest of this page describes the second run, at commit a9b77b91, and those before it.

## Where the time goes

At commit a9b77b91 the run took **1,617 s: 80% of the list schedule and 78% of the limit. It misses the goal of 90%.** The first member started after 9.0 s, and the last ended after 1,559 s.
All 1,300,040 values, all 1,700,000 skips and the 1,455,552 cells of the maps equal NumPy's. 1,452 allocations expired, and others were released early.

Times at which that share of a stage's members had ended:

| Stage | Members | Finished | Executions | 50% | 90% | Last |
| --- | --- | --- | --- | --- | --- | --- |
| spinup | 40 | 40 | 40 | 10.1 s | 11.5 s | 13.5 s |
| runoff | 1000000 | 1000000 | 1002273 | 362.7 s | 1039.5 s | 1115.1 s |
| flood | 150000 | 150000 | 153182 | 866.5 s | 1413.5 s | 1556.5 s |
| loss | 150000 | 150000 | 150534 | 868.5 s | 1415.2 s | 1559.1 s |

| Cores' time | home | legacy | arm | To 90% of the work, at 1386 s | After |
| --- | --- | --- | --- | --- | --- |
| Computing: first executions | 71.9% | 80.1% | 81.9% | 78.4% | 52.4% |
| Their time beyond the sleep | 0.0% | 0.0% | 0.0% | 0.0% | 0.0% |
| Repeated executions | 0.7% | 0.1% | 0.1% | 0.2% | 0.0% |
| Interrupted executions, at half their length | 0.4% | 1.5% | 0.8% | 1.0% | 0.0% |
| Hosts that are down | 4.4% | 4.2% | 4.2% | 4.3% | 0.0% |
| Assigned, but not running: staging and storing | 19.5% | 10.8% | 8.7% | 12.6% | 3.7% |
| Between allocations | 1.3% | 1.3% | 1.4% | 1.3% | 0.2% |
| Idle | 1.9% | 1.9% | 2.8% | 2.1% | 43.7% |

The members' trace gives the first four rows, and the master's status, every 2 s, the next two after the faults. `home`'s gateway was the slowest.

| Process | Busiest threads, as a mean share of a core | Peak memory |
|---|---|---|
| The master | 56% and 26% until its outage | 490 to 534 MB until the last member; 935 MB at the end, when it writes the summary |
| A dispatching gateway | 38 to 64%, and 19 to 36% | 783 to 1,222 MB |
| The other gateway of each site | 7 to 11% | 113 to 182 MB |

## Why the last were last

The 358 s beyond the limit, estimated from the computing cores in steps of 50 s:

| Period | Lost | Cause |
|---|---|---|
| Until 200 s | 75 s | Cheap events fill the hosts, and then every gap. At 2,500 to 4,000 results a second their workers wait for the gateways, whose loops were at 100% of a core when the run before was sampled at that rate. |
| 960 to 1,110 s | 55 s | During the master's outage the other sites used up their 2D members and filled their stores to 13 GB. The cheap events then flooded the gateways again. |
| The other 1,150 s | 125 s | Mostly 3 to 7% of the cores, more in the other two outages and in dips that were not traced |
| 1,500 to 1,559 s | 45 s | `arm` still had 880 queued members when the others had none, and the links let few of them move. The last rows are all its own, of 8 cores. |
| 1,559 to 1,617 s | 58 s | The last folds, with 7 GB in two stores; their transfer; and the summary's file |

## What was changed

The run at commit 111db164 took 2,300 s, 56% of the list schedule, with every value and cell correct. It computed for 55% of the first 270 s, and for about 92% after them. Then 110 s went to `loss` members
that idle sites had taken, with 0.8 MB each to fetch, and 650 s to folds that read 3.3 GB from other sites. Its machines differed in three variables, so each worker also restarted once.

Simulated figures are for 32 hosts, and differ by about 10 s between seeds.

| | Cause | Change | Effect |
|---|---|---|---|
| 1 | A pass checked only a class's first unit against time limits and reservations. Any others followed it, and a large site starts hundreds in one pass. So reservations kept sliding. | Each unit is checked | Simulated: 1,399 to 1,398 s, since passes are small there; 44 interrupted executions to none in its test. Real, without outages: interrupted work from about 1% to 0.1%. |
| 2 | Gaps were offered to the 32 longest units of the site, mostly of sizes that did not fit | Each class offers its next 128 | Simulated: 1,398 to 1,373 s, against a list schedule of 1,312 s |
| 3 | Long members of 4 cores waited for all larger ones | A member whose path takes 3/4 of the remaining time goes first | Simulated, three seeds: the last 2D member ends after 393, 410 and 403 s, not 426, 429 and 420 s |
| 4 | All idle workers of a site could take another site's members at once, and again with each plan | They share the link, and earlier moves count until it has carried them | Simulated, the first half alone and in two variants: ends after 418 to 437 s, not 417 to 475 s |
| 5 | Near the end all 2D members are due, so their short readers piled up | A later stage with a short queue goes first | In its test, at most 21 grids are stored, not 53 |
| 6 | Large members go first, so each of about 1,800 open years ended with a small one, in the last seconds | Only half of the remaining members are open | Simulated: the last 2D member ends 6 to 27 s later, and the run between 4 s earlier and 8 s later. The model's folds cost almost nothing. |
| 7 | Folds read remote inputs one after another | They request them together, in commit d9dd20ef | Not separated |

A run of a quarter of the events on all 640 hosts, without outages and at `-O1`, had an early state of all seven. It took 430 s for a list schedule of 317 s, of which 29 s followed the last member.
The gains of 4 to 7 were not separated on real processes. The smaller simulated studies, seeds 21 to 28, went from 69%, 86% and 79% to 67%, 89% and 80% by 1 to 6. `selection` had 80% before commit 6a5f9f13 reserved room for folds.

### What failed

- **Change 6 for all sites together.** One site's backlog satisfied it, and `legacy` ran dry for 45 s of the quarter run. Each site must now have enough.
- **Changes 2 and 3 for tables too.** Together they took the worst mix of `resource_sweep` from 80% to 71%, and its mean from 95.7% to 95.0%. Change 2 alone cost one mix 10 points. So only studies have them.
- **Keeping a group at the site of its small inputs,** by counting that site's load 6% less. 72% of the members of a test still ran elsewhere.
- **No reservation for a class that starts regularly:** 1,372 s either way.
- **Scaling the simulated links with the hosts.** One grid then took longer than a worker waits for it, and the study never ended.

## The takeover, on one machine

`emulate` ran 11,700 events on the testbed: 12 hosts of 8 cores, with members of proportionally fewer cores and the same times, 6 host deaths, and 43 s of outage for each site. The links were not scaled down with the output, and
`site_takeover_timeout` was 10 s. Its 96 workers are what the shared machine had processes for. `legacy` took over the master, and no command was repeated.
It took **1,100 s for a list schedule of 986 s: 89.6%,** at `-O1` on a loaded machine. All 15,250 values and 1,455,552 cells equal NumPy's. `home` computed for under half of `arm`'s outage, which was not explained.

The first attempt was stopped, since two sites fell to 10% busy. A commit crosses a link, so results of 140 bytes seemed to show a saturated path, whose capacity was their own rate. The mean result size includes the partials,
and was far higher, so the result window let about 3 members run. That is read from the code and the status. The window now has a floor of 256 kb/s, and the collapse did not recur.

## What stood in the way

1. **A gateway stores about 1,200 results a second.** Staging and storing take 12.6% of the cores' time, most of it in the two floods of cheap events. In the run before, a third of that loop was `HostPacker` and other visits of every worker.
   The real study has 1,440 times less of that rate. A shared file system, or a limit on how far cheap events run ahead, should remove most of it.
2. **Equal stores get equally many groups,** whatever their sites' speed, and `arm` also runs all GPU members. Its backlog stayed twice that of the others to the end.
3. **The end after the last member,** 58 s, which the list schedule does not have and which does not shrink with the scale factor.
4. **Memory.** The master replays the study a second time to write the summaries. The gateways' growth was not traced.
5. **The warning about slow hosts** named 101 hosts in the run before, by up to 30 times. They probably just ran longer stages.

## The first series

An easier study had 500 s of work, 65 GB, and at most 32 cores for a member. Its second run, at commit f1d31ea1, took 881 s for a limit of 526 s: 118 s went to waiting, 119 s to the tail, and 118 s to the last folds.
Its first run, at commit 1db32ae8 with only change 1 of this table, was stopped after 486 s with 29% of the cores computing.

| | Symptom | Cause | Change | Effect |
|---|---|---|---|---|
| 1 | Found by reading, before the first run | A stored field took two calls of `CreateDirectories`, which syncs every ancestor: about 16 syncs, on the gateway's one disk thread | 3 syncs, and 16 uploads at once | Not measured by itself |
| 2 | All three dispatchers at 100% of a core, over half of it in `HostPacker` | A pass over 9,600 workers outlasted its interval of 250 ns for each, so every turn of the event loop had one | The interval grows with the site | With 3: from 74-92% of a core over the run to 45-58% |
| 3 | Legacy saved 300 results a second, while its workers counted as running | Each upload needs several turns of that loop, and only 32 were admitted, also of 4 kB | Uploads are admitted by their size, up to 256 | With 2 and 4: legacy computes for 72% of the time, not 14% |
| 4 | No 2D member started for 240 s | The events were added basin by basin, as the spin-ups ended, so no year was complete | [The order of members](../docs/internals/planner.md), in commit 66151a1c | 9,000 had ended after 74 s |
| 5 | After the master's restart, 310,000 events moved to its own site, and legacy ran dry | Probably that a new master knew no site's size when it spread the groups | Preferred sites are logged, in the same commit | Did not recur |

The guess before the runs was that the planner's thread or the gateways' bandwidth would be the wall. Neither was.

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
