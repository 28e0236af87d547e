# All figures up to commit 111db164

This was docs/performance.md until then, and is no longer updated. [That page](../docs/performance.md) has the current figures. The processor times and the
explanation under "Against earlier releases" were [wrong](nothing-is-slower.md).

All figures are with default settings, durable and encrypted, from the launch to the last saved result, with every
result verified. Unless a row says otherwise there are 640 worker processes at three sites, on links of 20 Mb/s and
80 ms one way. [benchmarks.md](../docs/benchmarks.md) has the method; a scenario runs with
`/usr/bin/python3 -m benchmarks.suite SCENARIO --repeat 3`.

Machines are AMD EPYC virtual machines: **A** has 8 idle cores, **B** 32 idle cores, and **C** 32 cores shared with other
work. Each repetition has new data. A figure is the median of three runs with its range, or a single run where it has no range. A missed goal is bold.

A figure without a commit was measured with release 0.3.0 or earlier. [The comparison with 0.4.0](#against-earlier-releases)
shows what has changed.

## The lab's run

2 million flood members, 40 GB, on 640 hosts of 32 workers at three sites ([commands](../docs/benchmarks.md#the-labs-run)). The members
sleep for ANUGA's measured times, and nothing about those is declared. Only time is scaled: half an hour becomes 15 s, and
allocations last 370 s. The links and metacomm's timeouts are not, so they weigh 120 times as much as at the lab's pace.
The faults are 48 silent host deaths, a cut of 60 s, and the loss of a dispatching gateway's machine and of the master's.

One run, at commit 280aca2e, on 31 virtual machines with 136 cores. Half of each replica's file system was in memory.
[The journal](where-the-time-goes.md) shows where its time went.

| Figure | Result | Goal |
|---|---|---|
| Results | Exactly one for each member; every field equals a recomputation | |
| Makespan | 1,518 s: 96.5% of the limit | 95% |
| The limit: the largest of work / capacity, the longest member, and the link time | 1,465 s; 92 s; 1,311 s at a compression of 4.9x | |
| The rest of the workers' time | The tail 1.2%; dead hosts and 2,580 renewed allocations 1.1%; the start 0.8%; discarded executions 0.27% | |
| Executions per unit | 1.006 | |
| From a silent death until its units run again | At most 18.2 s | 30 s |
| Peak memory of the master; of a gateway | **228 MB**; 470 MB | 96 MB; 512 MB |
| The master's in the first minute, at the later commit 13a10c11 | 70 MB, where this run had 220 | 96 MB |

The scenario `lab` runs the same number of members on one machine, with 640 workers of three stand-in ABIs, 68 kills, a cut of five
minutes, and the loss of the master's host. One run at commit f773102 on C, built with -O1 and at a load of up to 127, took 1,665 s:
**96.1%** of the limit that the links set (goal 97), with every result verified. The master had 96 MB and a gateway 510 MB.

## Ensembles

The best peer is a hand-written TCP master-worker with prefetch, batches and zstd for each result, without fault
tolerance, encryption or conversion. It alternates with metacomm. Dask, Open MPI and Work Queue were
[slower](benchmark-method.md).

| Scenario | Machine | metacomm | Against the best peer | Goal |
|---|---|---|---|---|
| `link-hydrograph32` | A | 780 remote results/s (774-797) | 2.93x (2.91-2.99) | 2x |
| `link-mixed` | A | 898 (856-977) | 2.37x (2.28-2.37) | 2x |
| `link-depth --scale 0.6` | A, although it is meant for 32 cores | 1,382 (1,174-1,977) | **1.93x** (1.63-1.95) | 2x |
| `link-hydrograph64` | A | 392 (391-395) | 1.57x (1.56-1.58) | 1.5x |
| `link-mixed`, `link-hydrograph32` with `--rainfall-sigma 0.3 --scale 0.5` | A | 595, 406 | **1.64x** (1.56-1.68), **1.54x** (1.53-1.55) | 2x |
| `link-random`, incompressible | A | **95.6%** of TCP's goodput (95.0-96.0) | 0.98x | 97% |
| `link-depth-100 --scale 0.6`, one site on 100 Mb/s | B | 6,551 results/s (6,542-6,558), which fills the link at the ratio of a slow one | | 85% of that |
| `link-depth-1000 --scale 0.6`, on 1 Gb/s | B | 11,032 results/s (10,924-11,044); the link is 25% full, because the workers need 22 of the cores to compute that many | | |
| `link-loss`, 1% packet loss | A | 95.6% and 96.7% of the loss-free rate; 98% with cubic alone | | 90% |
| `compute`, with faults | A | 98.8% and 98.9% of the limit | | 97% |
| `tiny` | B | 95.8% (**94.9**-97.4) | | 95% |
| `heavy-tail` | A | 92.2% (91.7-92.8) | 1.05x (1.04-1.15) | 90% |
| `gateway --scale 0.5`, unshaped | B | 5.3 Gb/s (4.9-5.5); two gateways **1.15x** (1.01-1.34), and 1.37x (1.06-1.40) in release 0.2.0 | | 5 Gb/s, 1.8x |

Members with their own rainfall resemble each other less, so they compress less. The incompressible run loses about 2 s
to connection set-up and ramp-up, and 2.2% to framing, encryption and control traffic.

The goals for peak resident memory are 8 MB for a worker, apart from a large result, 512 MB for a gateway, and 64 MB plus
16 bytes per unit for the master. About 6 MB of a worker's memory is code, which a host's workers share.

## Against earlier releases

Release 0.4.0 and commit 5f4a5a6d alternate on B, with `--peers none --emulate-links`. Processor time is the whole machine's, without
verification. Bold is a missed goal, or a median that is worse than every run of 0.4.0.

| Figure | 0.4.0 | 0.5.0 | Goal |
|---|---|---|---|
| `main`, share of the limit, at 1.002 executions per unit | 94.5% (94.4-94.5) | 95.4% (94.9-95.5) | |
| Its processor time per unit, ms | 6.6 (6.4-7.2) | **7.5** (6.7-7.6) | |
| Its worst re-issue delay, ms | 19 (18-19) | **22** (20-23) | |
| `link-hydrograph32 --scale 0.5`, remote results/s | 740 (738-761) | **734** (719-756) | |
| `tiny --scale 0.3`, share of the limit | 93.9% (93.7-94.1) | 93.8% (93.6-94.0) | 95% at full length |
| Its processor time per unit, us | 51 (49-58) | 52 (48-55) | |
| A table of 20,000 `echo` members on 16 workers, s | 5.6 (5.6-5.7) | 5.6 (5.5-5.7) | |
| `dispatch --scale 0.3`, million units/s | 34.2 (33.1-35.9) | **30.3** (16.1-32.4) | 2 |
| Peak memory there of the master; of a worker, MB | 27 (26-30); **8.3** | **62** (59-64); **8.4** (8.4-8.6) | 1,024; 8 |
| `ingest-20kb --scale 0.3`, MB/s | 1,532 (1,502-1,594) | **931** (877-976) | |
| Its share of the disk's rate | **63%** (62-75) | **38%** (36-40) | 80% |
| `ingest-100mb --scale 0.3`, MB/s | 1,315 (1,308-1,388) | **1,135** (1,132-1,175) | |
| Its share of the disk's rate, which was 2.4 and 4.3 GB/s | **55%** (54-55) | **27%** (26-28) | 80% |
| The master's peak memory in the two ingest runs, MB | 49; 56 (55-60) | **87** (84-88); **88** (87-88) | 67; 64 |

The master now passes each batch above 8 KiB through the [log's compression](log-blocks.md), which is the likely cause of the slower
ingest. Its processor time per unit is 3.5 times that of 0.4.0 there, and twice in `dispatch`. In a profile of `ingest-20kb` the encoder explains a quarter of
that increase. The results are random bytes, so the log is no smaller for it. These scenarios run at one site, with the workers and gateways on the master's machine.

## Random shapes

Each shape's makespan is compared with a [lower bound, or with list scheduling](../docs/internals/scheduling.md#tests).

| Shapes | Median | 10th percentile | Worst | Goal: median, worst |
|---|---|---|---|---|
| `build/bin/shape_sweep`: 2,000 on a simulated clock | 99.9% | 88% | **8%**; 106 below 80% | 97%, 80% |
| Of those, the 1,361 whose bound is 30 s or more | 100% | 97% | **58%**; 13 below 80% | |
| The same with `--first-seed 6000`, which nothing was tuned on | 99.9% | 89% | **18%**; 103 below 80% | 97%, 80% |
| `python3 -m benchmarks.shapes --parallel 4`: 30 of about 30 s on real processes, on A | 95.8% | 80% | **62%**; 2 below 75% | 95%, 75% |
| The same with `--first-seed 4000`, which nothing was tuned on | **94.7%** | 76% | **70%**; 2 below 75% | 95%, 75% |

The bound knows every link's rate, every site's speed and every cut in advance. Of the 106 shapes below 80%, 63 are jobs of
a few seconds that lose about 0.6 s, typically before a slow link is measured. In 22 a site is cut, which takes 10 s to notice if
it holds many units. In 17, each worker has at most four units, so their site's speed is known too late.

These figures precede the latest scheduler changes. At commit d6c5f4b, at least **111** of the first 2,000 shapes are below 80%.

Inputs of 10 MB at one site take 1.04 times as long as results of that size (0.93-**1.24** in seven alternating runs on A; goal: as
fast): 2 GB in 1.6 s.

## Members of unequal length

Shares of max(work / capacity, longest unit) at three sites, with [predicted durations](../docs/internals/scheduling.md#predicted-durations).
ANUGA and MODFLOW 6 are measured members; `tests/scheduling/generate_member_times.py` makes 1,000 of Richards' equation and 2,000
of a lake model. Simulated figures are medians of `build/bin/skew_sweep --members FILE --first-seed 100`, over 15 seeds, or 5 for
rounds and allocations. Nothing was tuned on those seeds, or on the lake.

| Regime | ANUGA | MODFLOW 6 | Richards | Lake | Goal |
|---|---|---|---|---|---|
| 15 members on each of 192 real workers, which sleep; one run on a loaded machine, from the first start | 95.5%; release 0.2.0, 83.2% | 95.6%; release 0.2.0, 81.2% | | | 92% |
| 15 on each of 96 real workers, half of them half as fast; one run on a loaded machine, from the launch | | 96.1%; 77.9% in id order | | | 92% |
| 15 on each of 192, simulated | 98.6% | 97.0% | **87.3%** | 96.3% | 92% |
| The same with half of the workers half as fast: median; worst | 97.2%; 95.3% | 92.2%; 85.4% | **86.0%**; 53.4% | 94.6%; 92.6% | 92% |
| 8 rounds of 5 members per worker | 97.6% | 98.7% | 99.5% | 99.2% | 95% |
| With half of the workers half as fast | **91.3%** | **84.1%** | 98.6% | **90.2%** | 95% |
| Work that copies repeat, in the worst seed of the simulated rows above | 0.1% | 0.2% | 0.7% | 0.3% | Under 2% |
| The same with one member per worker: median; worst | 0.0%; **4.4%** | 0.0%; 0.0% | 0.0%; **5.4%** | 0.0%; **4.1%** | Under 2% |
| Work that is lost in allocations of at least 12 mean members | 0.0% | 2.7% | 1.3% | 1.6% | Under 3% |

Richards' longest member takes 92% of the limit, so it would have to start before anything is known about it. With one member
per worker and a slow site, the other sites' idle workers copy its long members. That repeats 1% to **26%** of the work, and
reaches 55% to 97% of the limit, where 50% is the least.

`--regime lab --seed-count 1` simulates 2 million log-normal members of sigma 1 on 20,000 workers, whose inputs explain 90% of
the variance, and reaches 98.9%. Times that the inputs do not predict give the same median as `order = "id"`.

## Design targets

| Design target | Result |
|---|---|
| 102,400 worker processes under 3,200 agents at 8 sites, with links of 20 Mb/s; 520,000 flood members of 40 s; a gateway cut off for 25 s, power loss on 2,560 workers, a master kill and a 15 s cut. One run on 59 virtual machines, whose memory was touched beforehand; every result verified | Live workers 99.8% busy until the last unit starts (goal 95); no false death; 0.015% of the units repeated besides the killed ones. All workers compute after 25 s (goal 30). `metacomm status` takes at most 0.18 s (goal 1). Half of the killed units ran again only after **38 to 44 s** (goal 30); the [fix](host-tunnels.md#102400-workers) has not run at this size |
| `hosts-idle --scale 0.5`: 4,800 workers under 150 agents, in long units (A, three runs) | The dispatching gateway takes 2.5% of a core (2.4-2.9), and the other 1.6% (1.5-1.9); the goal is 3 |
| `design-units`: 100 million units at 8 sites, 28 workers (A) | 51 s; master restart 0.07 s; master 45 MB |

## Recovery

| Event | Scenario, on A | Result | Goal |
|---|---|---|---|
| Worker killed: on idle links, during a cut, behind a full link | `worker-kills` | Running again after at most 18 ms | 100 ms |
| Worker frozen, `reissue_timeout = "2s"` | `worker-freezes` | At most 1.28 s | 2 s |
| 120 s of link backlog; tenfold delay; gateways or master paused for ten timeouts | `false-deaths` | No false death; 1.00 executions per unit | 0; 1.01 |
| Site cut for 10 minutes | `long-cut` | Its workers 99.96% busy, the others at full rate; results 1.4 s after the heal | 99%; 2 s |
| For 40 s each: a link at 5% of its rate; a stall of the log; a result of 200 MB | `slow-paths` | The site's workers 99.9%, 99.9% and 99.8% busy | 99% |
| Master killed with 2 million results saved | `master-restart` | First new result after 0.21 s; workers 99.8% busy, as before the kill | 1 s; 99% |
| The master's machine destroyed, twice; `reissue_timeout = "5s"` | The flood ensemble under `metacomm node`: 640 workers on 12 four-core virtual machines, shaped links, 96,000 members of 2 s, one run | New commits after 3.1 s each time; 99.0% of the limit; every field verified | 10 s; 95% |
| The master's machine cut off for 20 s, then its successor's frozen for 15 s; `reissue_timeout = "5s"` | 640 workers on 12 machines, 25,600 members | 3.3 s each time; 96.8% of the limit | 10 s |
| A site's allocation ends six times | `expired-allocations` | No failed unit; 1.03 executions per unit | 0 |
| Gateway killed under MPI traffic | `python3 -m benchmarks.transport.messaging_faults`, on C | Delay of 0.41-0.67 s; no gap, duplicate or reordering | 1 s |
| One rank never receives | The same | The others run 10.7 rounds/s (10.6-10.8), against 10.5 (9.1-10.9); gateways 24 MiB | 95% |

`hosts-peak`, once on A: 2,048 workers in hosts of 32 produce 1,024 flood results a second. They are 99.8% busy (goal 97), with no
false death. The seconds from a unit's end until its result is durable:

| Fault | Median | 99th percentile | Worst |
|---|---|---|---|
| None | 0.09 | 0.13 | 0.16 |
| The dispatching gateway is paused | 0.10 | 1.1 | 2.3 |
| It is killed | 0.09 | 0.50 | 0.76 |
| A gateway of the master's site is killed | 0.09 | 0.47 | 0.74 |
| The master is killed. The time ends at `handle_result`, so it includes the replay of the saved results | 0.09 | 4.2 | 4.5 |
| A site is cut for 15 s | 0.13 | 16.7 | 17.4 |

## Replica sites

Three emulated sites of 16 workers, on links of 20 Mb/s and 80 ms, with incompressible results. The machine was busy, so the times
are rough. `python3 -m benchmarks.replica_sites` repeats them.

| Case | Without [`replica_sites`](../docs/site-outages.md) | With |
|---|---|---|
| 1.9 Mb/s of results, for 60 s | 64 s | 66 to 67 s |
| Results that fill the links | 39 s | 129 s: all cross each of the master's links |
| Pause in saving when the master's site goes | Until it returns | `site_takeover_timeout` plus 3 s |
| Each site erased for 45 s in turn, once | | 93.5% of the limit |

## Without the master's site

With the master's site down for 90 s, and no `replica_sites`, a site that renews allocations of 60 s stays 96% busy, and one with a host's reboot 97%. Both reach 98% with the
master. The spool holds flood results at half their size. These are three runs of `benchmarks/site_autonomy.py`, with 32 workers a site, on a loaded machine of 32 cores.

## Checkpoints and time limits

On C, with `python3 -m benchmarks.checkpoints SCENARIO` and `checkpoint_interval = "2s"`.

| Situation | Scenario | Result | Goal |
|---|---|---|---|
| The death of a member of 60 s | `deaths` | Costs 1.15 s on average (1.02-1.19), at most 2.09 s; 19.5 s without checkpoints | The interval plus the re-issue |
| Members of 60 s in allocations of 20 s | `long-members` | 98.5% of the limit (98.4-99.0) | 95% |
| Members of 12 s in allocations of 20 s, without checkpoints | `short-members` | No repeated work; 95.3% and 96.9% of the limit in two runs | Under 3% repeated |
| The same against Work Queue 7.16, which is told each task's time | 256 members on four hosts that start 5 s apart; the peer's driver is not included | 113 s against 202 s (199-204): 1.8x | 1.5x |
| LISFLOOD-FP with its own restart file, six kills | `lisflood` | 5.3 s of work discarded, against 55.1 s; identical depth grids | |
| 9,728 workers with checkpoints of 100 MB due every 15 s | `stepped_model 19456 25 50 100000000` under `metacomm node`, on 41 virtual machines; one run each | 74.8 s from the first result to the last, as without. A result's delay has a median of 20 ms, a 99th percentile of 63 ms and a maximum of 151 ms; without checkpoints, 19, 57 and 150 ms | As without |

## Shared inputs, fast links and large checkpoints

With `python3 -m benchmarks.transfers SCENARIO`, on a tmpfs. The times of shared inputs include the job's start.

| Situation | Scenario | Machine | Result | Release 0.4.0 | Limit |
|---|---|---|---|---|---|
| 8 MB for 96 workers on 24 hosts with 200 Mb/s | `shared-input` | B | 2.4 s (2.0-2.7) | 33 s | 0.3 s for one copy |
| A file of 50 MB for 24 such hosts | `shared-file` | C | 6.0 s (5.5-6.4) | 28 s | 2 s for one copy |
| 10,000 files of 2 kB on 20 Mb/s | `small-files` | B | 12.1 s (11.7-12.2) | 14.8 s | 8.9 s |
| Inputs on 1 Gb/s and 80 ms | `link-inputs` | B | 99% to 100% of iperf3 | 40% | |
| Results on that link | `link-results` | B | 100% of iperf3 | 100% | |
| 24 members with checkpoints of 100 MB every 10 s, of which the gateways hold 10, are killed | `checkpoints-neighbors`, `-store` | C, three runs in all | All continue, and lose at most 7.3 s | 10 continue | One interval |
| Two members with checkpoints of 1 GB in the store | `checkpoints-1gb` | C, once | Both continue, and lose at most **19 s** | | One interval |

## Start

`/usr/bin/python3 benchmarks/launcher/measure_ssh_start.py PREFIX`, on C: 300 ssh hosts behind one login node, all on
this machine, have their workers connected after 5.5 s (3.0-5.7), through one connection to the login node. The goal is
15 s.

## Links

`python3 -m benchmarks.links`, on B: two gateways per site under a synthetic load, on the packet-level link, from second 3
to second 33. The delay is that of a small message, above the link's own.

| Link | Share of TCP's goodput | 99th percentile of the delay (goal 30 ms) |
|---|---|---|
| Full | 98.5% | 18 ms |
| Full in both directions | 96.4% | 17 ms (17-21) |
| 1% packet loss (C, six runs) | 93.6% (92.6-94.6) | 25 ms (24-**33**) |
| The same without BBR (C) | 95.9% | 27 ms (26-30) |
| 2 Mb/s | 91.5% | 25 ms (24-26) |
| 200 Mb/s | 99.6% | 15 ms |
| With a detour that is idle, or half full with its own traffic (A, one run each) | 198%, 199% | 19 ms |

Before that, TCP's slow start delays small messages by up to 0.2 s, and by 1 s at 2 Mb/s. There, on C, it lasted beyond
second 3 in one run of six.

`link-flapping --scale 0.5 --emulate-links`, on A: results use **89.8%** of the uptime of a link that is up for 1 s and
down for 0.5 s, where the limit is 90.0%, 92% to 94% with 2 s each, and 93% with 5 s each (goal 90%).

`small-results --scale 0.5`, once on A: an 8-byte result takes 27 IP bytes toward the master with units of 0.1 s (goal 30), 46 with units
of 0.3 s, and 172 with units of 2 s, where the traffic of an idle link dominates.

`short-rounds`, five runs on A: 100 rounds of 0.3 s at one site reach 97% of the limit on 64 workers, and 90.0% (**80.4**-90.7) on 640
(goal 90%).

Single runs on C, with two gateways per site:

| Idle cost | Figure | Goal |
|---|---|---|
| Share of a 256 kb/s link while no unit ends, with TCP/IP headers | 3.9%; 4.7% without BBR | 5% |
| CPU of the 32 gateways of 16 sites, each with one worker and units of 1 s | 0.2-0.4 cores | 0.5 |
| 64 such sites, 45 units each | 93% of the limit | 90% |

## Compression

`python3 -m benchmarks.compression`, on C: table runs of 300 members from a cold start on one link of 20 Mb/s, once each.
metacomm's size is everything that it sends over the link, and a peer's is its bare output. The gain is over the best peer
for each data set. The members only copy a file, and the machine had a load of 40 to 90, so the encoder was at times the limit
and then gave up ratio for speed. The sizes include 25 kB for opening the TLS streams, which is 83 bytes for each of these members, and
20 to 35 bytes per member whatever its result.

| Data | Best peers | Ratio | Mean gain | Worst | Best |
|---|---|---|---|---|---|
| Nine files of Raven, landlab, ANUGA and MODFLOW 6, shared rainfall | xz, long-window zstd | 1.61 to 40 | **1.88x** | 1.26x, MODFLOW heads | 3.95x, Raven's storage CSV |
| The same with each member's own rainfall | The same | 1.56 to 24 | **1.61x** | 1.22x, MODFLOW heads | 2.74x |
| Nine files of other models and writers: SWMM, fixed-width text, CSV, gzip, NetCDF-4, GeoTIFF, Fortran records | The same | 1.52 to 34 | 1.81x | 1.32x, Fortran records | 3.19x, gzip |
| Ten reports and logs: listings, XML, JSON, prose | The same | 3.6 to 87 | **1.25x** | **0.73x**, 2 KB of prose; **0.94x**, 1 KB of JSON | 2.35x, XML |
| Seven integer grids and files of records | The same | 1.50 to 24 | **1.00x** | **0.52x to 0.94x**, classes, which arrive faster than they are mixed; **0.97x**, SQLite | 2.55x, int16 |
| Two files that xz codes in about 10 bytes per member | xz | 0.43, 20 | **0.10x** | | |
| The four models' typed float32 and float64 | fpzip, pcodec, blosc2, OpenZL | 1.34 to 4.5 | 1.24x | 1.06x, landlab float64 | 1.63x, ANUGA |
| The same with a precision of 0.001 | SZ3, zfp, pcodec | 7.9 to 45 | 2.31x | **1.48x**, Raven, and **1.90x**, MODFLOW, with their own rainfall | 3.25x, landlab |
| Input files | xz, long-window zstd | 12 to 224 | | **0.35x**, SWMM's 2.5 KB, where 145 bytes per member are the difference; **0.90x**, MODFLOW's recharge | 1.43x, Raven's rainfall |

On a link of 1 Mb/s, which they fill, 1,500 grids of classes take a mean of **1,420 bytes** each (930-1,970; twelve runs on C at a load of 40 to 75),
where the best peer takes 770 to 930 for the first 300.

With 170 KB of input and 300 KB of results per member, the master site's only gateway peaks at 470 MB with 8 remote sites,
367 MB with 16, and 457 to **521 MB** with 24 (goal 512). Without compression, 24 sites take 250 MB.

`build/bin/compression_benchmark`: 2,000 results of about 20 KB from a cold start, at the default level. Speeds are on
one core of A. Data marked * was not used to tune the predictor.

| Data | Ratio | Over zstd -3 | Encode, decode (MB/s) |
|---|---|---|---|
| float32 hydrograph | 2.91 | 2.59x | 16, 25 |
| The same for Council Creek *, Leaf River * | 3.57, 2.77 | 3.19x, 2.48x | |
| float64 hydrograph | 1.60 | 1.51x | 22, 47 |
| Depth grid | 10.7 | 2.03x | 34, 66 |
| Mixed record | 4.33 | 2.39x | 18, 39 |
| HBV model *, float32; with its own weather | 2.01; 1.55 | 1.80x; 1.39x | 25, 38 |
| HBV model *, float64 (the worst) | 1.45 | 1.38x | 44, 74 |
| HBV model *, float64 rounded to 3 decimals (the best) | 13.1 | 4.67x | 48, 75 |
| Random bytes | 0.999 | 1.00x | 2,590, 2,550 |

## Conversion

`python3 -m benchmarks.conversion --build build`, on C: 20 KB of big-endian values into native memory, in GB/s. The peers
do not check values.

| Type | metacomm | MPICH 4.0 | HDF5 1.10 |
|---|---|---|---|
| `double` | 62 (53-63) | 10.3 | 3.2 |
| `long`, 4 to 8 bytes | 64 (60-64) | 9.1 | 0.22 |
| A record of 6 fields | 9.5 (8.3-9.8) | | 0.32 |

## MPI

`python3 benchmarks/transport/compare.py --runs 15 --modes pair`, on four cores of C: two ranks in one site, alternating
with Open MPI 4.1. Both vary by a factor of three with the placement of the virtual cores; an earlier series of seven gave
a shm latency of **2.0x**, and five runs on A gave 0.51 us (0.27-0.53) against 0.18 us (0.15-0.43), **2.8x**, with 2.0x the bandwidth.

| Transport | 8-byte latency (goal 1.2x) | 1 MiB ping-pong bandwidth (goal 0.9x) |
|---|---|---|
| tcp | 7.9 us (5.5-10.3), 0.90x | 3.8 GB/s (2.8-5.4), 0.90x |
| shm | 0.50 us (0.21-0.61), 1.09x | 15.5 GB/s (9.4-34.6), 1.52x |
| ofi, software provider | 11.3 us (9.3-13.8) | 1.5 GB/s (1.0-1.8) |

`python3 -m benchmarks.collectives`, on C: 48 ranks (13, 22 and 13) across the links; median seconds of nine timings. The
limit is one delay plus the bytes that must cross one link. "Tuned" is the best of three Open MPI settings for each row.

| Operation, bytes per rank | Limit | metacomm | Speed-up over Open MPI, default and tuned (goal 2x) |
|---|---|---|---|
| Bcast, 8 | 0.080 | 0.089 | **1.96, 1.07** |
| Bcast, 1 MiB | 0.499 | 0.648 | 7.7, 7.2 |
| Allreduce, 8 | 0.080 | 0.092 | 3.6, **1.87** |
| Allreduce, 256 KiB | 0.185 | 0.347 | 18.7, 8.6 |
| Gather, 8 | 0.080 | 0.086 | **1.98, 1.00** |
| Gather, 20,000 | 0.256 | 0.269 | 8.7, **1.40** |

Each missed row is within 15% of the limit. With 16 ranks at each site, Open MPI's trees happen to match the sites, and
the large Bcast is 1.45x.

`python3 benchmarks/transport/across_sites.py`, on B:

| Case | Result | Goal |
|---|---|---|
| Alltoall of one `int`, 640 ranks | 0.85 s (0.63-0.87); repeated, 0.28 s | 1 s |
| One 200 MB message at 1 Gb/s and 80 ms | **54%** of the link (53-54; C), since the rate takes 1.5 s to grow. Repeated, **77%**: 1.68 s at the full rate, and four delays for the barrier, the offer, its acceptance and the data | 85% |
| 64 workers with tasks of 0.1 s, no faults | 5.56 s with `[mpi_reissue]`, 5.72 s without | At most 3% more |

`python3 benchmarks/transport/compare.py --modes host --transports shm --ranks N`, on A: the time as a multiple of the
faster of MPICH 4 and Open MPI 4.1 ([all figures](mpi-cliffs.md)).

| Operation (goal 1.3x) | 4 ranks | 6 ranks | 8 ranks, on all 8 cores |
|---|---|---|---|
| Allreduce and Bcast, 1 MiB | 0.53x, 0.68x | 0.38x, 0.79x | 0.52x, 0.77x |
| Barrier | 0.83x | 1.15x | **1.34x** |
| Ibarrier and Wait | 1.09x | 1.10x | **1.51x** |
| Allreduce, 8 bytes | 1.12x | 1.21x | **1.40x** |
| Allgather, 8 bytes | 1.12x | 1.14x | **1.82x** |
| Alltoall, 8 bytes | 1.25x | 1.22x | 1.19x |
| Bcast, Reduce, Gather and Scatter, 8 bytes | 0.57x to 0.86x | 0.56x to 0.84x | 0.50x to 0.97x |

These are medians of five alternating runs; an earlier series gave **1.34x** for the small Allreduce with 4 and 6 ranks.
Between two ranks, a stream of 4 KiB messages takes 0.55x, and 100,000 sends with their Waitall 0.79x (goal 1x); the
earlier series gave 1.10x and 0.97x. Both vary
by a factor of two or more with the placement of the virtual cores, in every library.

## Python

On B, alternating with Dask 2026.8 ([commands](benchmark-setups.md#python)). metacomm's times include start-up.

| Scenario | Commit | metacomm | Peer | Ratio | Goal |
|---|---|---|---|---|---|
| `landlab`: 240 members on 30 workers at three sites | 4738f29 | 22.2 s (22.1-22.5) | 24.6 s (23.6-25.0) | 1.11x (1.07-1.13) | 1x |
| `anuga`: 1,200 stored results of 161 KB, from 16 workers at two remote sites | 9f4f4e4 | 12.1 s (12.0-12.2), 44.2 MB on the links | With zstd -9: 24.7 s (23.7-25.2), 95.7 MB | 2.04x (1.96-2.07) | 2x |
| `trivial`: calls per second on 16 workers | ea29799 | 553,000 (528,000-586,000) | 5,420 (5,260-5,810) | 102x (96-104) | 100x |
| `summarize` of 20 GB, with three quantiles | 16b4c81 | 3.8 s (3.6-11.4), in 0.54 GB | xarray on the exported file: 17.8 s (17.4-22.8) | 4.7x (2.0-4.8) | 2x, 1 GB |

ANUGA's margin is within the variation of Dask's time. Its bytes need 8.8 s of the 12.1 s; the rest includes start-up
and reading the results into memory.

## Asynchronous calls

On B, alternating with the executor of Dask ([commands](benchmark-setups.md#asynchronous-calls)). Times exclude start-up. Sleeping
calls have lognormal durations.

| Scenario | Commit | metacomm | Dask | Goal |
|---|---|---|---|---|
| `optimizer`: busy share of 64 workers, with a median call of 0.5 s | 4f03c24 | 99.4% (99.4-99.5) | 97.5% | 97% |
| The same on 640 workers at three sites with a kill each second, on A: 768 calls submitted | ef17822 | 95.2% and 96.4% | | 95% |
| With only 640 calls submitted; the limit is 87.9% | 92344ad | **81.5%** (81.3-84.1) | | 95% |
| With 704 calls of 2 s submitted, one run | ef17822 | 99.0% | | 95% |
| With 640 calls of 2 s submitted; the limit is 95.9% | 92344ad | **94.6%** (94.4-94.7) | | 95% |
| `optuna`: 96 trials on 16 threads | 4f03c24 | 4.25 s (3.91-4.37) | 4.35 s (4.02-4.47) | At most Dask's |
| `latency`: from `submit` to the durable result | 4f03c24 | 2.3 ms (2.3-2.5) | 10.7 ms (10.7-11.0) | 5 ms |
| The same at a site with a round trip of 160 ms | 4f03c24 | 167 ms (166-171) | | 180 ms |
| `rate`: single submissions per second, 4 workers; metacomm on C, built with -O1 | 62fc3e0 | 7,300 (6,100-8,100) | 333 (327-351) | 10x |
| The log and the master's peak memory after 100,000 and 1 million of those | 4f03c24 | 5.4 and 54 MB; 51 and 73 MB | | Linear |
| `prefix`, on A: the least share of the saved results that form a prefix, on 64 workers at one site, at three, and on 640 at three | 92344ad | 99.8%, 96.4%, 97.4% | | 90% |

With one call per worker, each of the 470 remote workers waits for a round trip of 160 ms after each call. On C the first row
is 96% to 99%. The script's interpreter limits the rate, since it compares the function's state at each submission.
Dask's executor is slow with many futures: its own `map` reaches the 5,420 calls per
second of the table above.

## The result log

`python3 -m benchmarks.log SCENARIO --gigabytes 1`, on 32 idle cores with a warm cache. `resume` ran on a loaded host.

| Scenario | metacomm | Release 0.4.0 | Peer or goal |
|---|---|---|---|
| `grids`: the log of 984 MB of depths, half dry | **338 MB** | 984 MB | A third |
| The run | **1.17 s** (1.12-1.18) | 0.96 s (0.87-1.04) | No slower |
| One cell of all members | 0.015 s (0.013-0.016); 0.32 MB read | 1.31 s (1.29-1.37) | netCDF4 on the export: 0.004 s |
| All values | 0.19 s (0.17-0.19) | 0.82 s (0.74-0.91) | netCDF4: 0.18 s (0.15-0.68) |
| NetCDF export | **0.75 s** (0.71-0.76) | 1.57 s (1.45-1.63) | 1.5 times a copy of 0.36 s |
| `series`: the run of 50,000 results of 20 kB | **1.92 s** (1.92-2.03) | 1.42 s (1.31-1.53) | No slower |
| One cell of all members | 0.14 s (0.13-0.15) | 0.55 s (0.51-0.64) | netCDF4: 0.07 s |
| `files`: `extract` | **0.70 s** (0.69-0.96) | 0.82 s (0.70-0.83) | 1.5 times a copy of 0.36 s |
| `tiny-units`, one run on a loaded host at -O1: without and with `make_input` | 2.8 s and 2.3 s | | No difference |
| `resume`: the first unit | 2.3 s (2.3-2.4) | 11.7 s (11.4-11.9) | 5 s |

## Table runs

`python3 -m benchmarks.tables SCENARIO`, on C.

| Scenario | metacomm | Peer |
|---|---|---|
| `swmm-sites`: 2,000 SWMM outputs of 48 KB, replayed so that the links are the limit | 267 members/s (218-283); 216 with 9 kills | Work Queue 52 (46-52), which did not fill the links |
| `swmm-sites`, really computed, so that one host's processors are the limit | 65 to 74 members/s, **1.4x to 1.6x** (goal 2x) | Work Queue 46 |
| `real_models`: 300 members with their own rainfall, three sites, 8 workers, 13 kills | Raven 50 s, MODFLOW 6 6.6 s; both equal to serial runs | |
| `link_bound_raven --members 400 --workers 10 --megabits-per-second 8`, inputs included | Two runs: 19.2 members/s, 3.57x and 3.59x (goal 3x); 9 kB out and 47 kB back per member. With the defaults, 1,000 members at 20 Mb/s, once, at commit fb37dc2: **2.95x** a peer that fills 95% of the link (the real one was short of cores) | A TCP master-worker with `zstd -19` for each file: 5.3; 60 kB and 178 kB |
| 60 MB of `--input` files, or of `--shared-input`, to one remote site | 27.4 s and 27.6 s, 87% of the link | |
| One shared input of 9 GB to a second site, on tmpfs, once, on a loaded host | 122 s. Private memory: ranks 10 MB, gateway 79 MB | |
| `--input` with 2 million files, the first 24,000 members, once | Private memory: master 98 MB, gateway 209 MB | |
| NetCDF export of 1 GB and of 10 GB, on tmpfs, once | 3.3 s in 247 MB, and 30 s in 296 MB | |
| `table-load`: 2 million rows, 144 MB, on B at commit 5ffcc89 | 4.3 s (3.9-4.4) | |
| 20 million rows, 1.4 GB, once, on a loaded host | **24 s** to the first member, and **1.6 GiB** in the launcher and in the master (goals: 10 s, 512 MB). `--append` of 10 rows: **43 s** | |
| `wide-table`: 50 members with 20,633 parameters, 21 MB | The run 1.9 s (1.8-2.0); its export 0.4 s and 11 MB | |
| `export`: 1 GB, cold cache, synced | NetCDF 291 MB/s (280-350), CSV 397 (352-414) | A copy of the log: 252 MB/s (126-820) |

## Studies

`python3 -m benchmarks.studies STUDY --seeds 11 12 13`, with [48 workers](../docs/benchmarks.md#studies), at commit 6c137a4a; `grids` with seeds 4 to 6 at 5a6b2e01. These are rough: C had a load
average of 146 to 270, and the build was at `-O1`. The list schedules take 84 to 111 s, so tails and faults weigh heavily. On a simulated clock, the first three
reach 78, 87 and 81%, and with durations that no cell predicts, 69, 72 and 71%.

With `--scale 4 --seeds 907`, once and side by side on B at commit 22fe730d, `selection` reaches 96% of its list schedule, `resources` 103% and `groups` **87%**.
Those schedules take 344 to 359 s. The table is at scale 1.

| Study | Share of the list schedule (goal 90%) | Busy share | Bytes on all links | Output |
|---|---|---|---|---|
| `selection` | **72%** (72-75) | 70% (69-73) | 31 MB (27-34) | 144 MB |
| `resources` | **86%** (85-87) | 68% (66-70) | 31 MB (31-32) | 84 MB |
| `groups` | **70%** (68-74) | 73% (70-77) | 17 MB (17-18) | 288 MB |
| `grids`, on links of 1.7 Mb/s | **67%** (66-68) | **67%** (65-68; goal 90%) | 33 MB (32-34) | 1,285 MB |

[The basin study](../docs/benchmarks.md#the-basin-study) ran once on 640 hosts of 32 sleeping workers, without `replica_sites`. [The journal](basin-study-run.md) shows where its time goes.

| Measurement | Result | Goal |
|---|---|---|
| A million events in four stages, 65 GB of grids, 33 host deaths, and an outage of each site | **60%** of the limit: 881 s for 526 s. Every value and cell was correct. | 90% |
| Its first member; the master's peak memory | 9.7 s; 506 to **550 MB**, and **946 MB** while it writes the summary | 10 s; 512 MB |
| A restart of the master with 3 million results, on a host with a load of 180 | 5.0 to 5.3 s of processor time, **13 to 16 s** in all; 421 MiB | 5 s |

### Against TaskVine and Dask

[Three seeds, alternately](benchmark-setups.md#against-taskvine-and-dask), at commit 5e374ed5 and `-O1`, on C with a load average of 44 to 188. All files were in memory, and there
were no faults, time limits or store limits. A ratio is metacomm's speed over that of the better peer for the same seed. [The journal](task-system-peers.md) has each run and the causes.

| Work | Limit | metacomm | TaskVine | Dask | Ratio | Goal |
|---|---|---|---|---|---|---|
| `selection`; a hand-written driver places the peers' members | 78-82 s | 91 s (87-100) | 90 s (85-94) | 89 s (83-94) | **0.96** (0.89-0.99) | 2 |
| `selection`; the peers' own schedulers place them | 78-82 s | The same runs | 102 s (99-105) | 95 s (95-104) | **1.05** (1.02-1.09) | 2 |
| `grids` with sum, mean, maximum and exceedance; a hand-written driver | 87-91 s | 98 s (98-102) | 100 s (99-102) | 104 s (104-115) | 1.01 (1.00-1.02) | |
| 95 members of one core and 5 of four, at one site; six runs | 14 s | 18.5 s (16.2-21.4) | 15.7 s (15.3-16.7) | | **0.86** (0.78-0.96) | 1 |
| 400 members of random cores and memory; TaskVine starts the longest first | 40-50 s | 57 s (49-64) | 49 s (45-57) | | **0.89** (0.85-0.91) | 1 |

## A member's files

`python3 -m benchmarks.tables.file_cost`, on C: the processor time for each further member, on ext4.

| The member | `xargs`, in place | TaskVine | metacomm | 0.4.0 |
|---|---|---|---|---|
| Gets 2,000 shared files | 3.1 ms | 83 ms | 25 ms (24-27) | 259 ms |
| Opens a shared file of 500 MB in Fortran | 2.5 ms | 10 ms | Under 10 ms | 347 ms |
| Reads all of 2,000 shared files | 22 ms | | **105 ms** (95-123; goal 1.5x) | 303 ms |
| Reads 2,000 files by their absolute paths | 23 ms | | **173 ms** (172-185; goal 1.5x) | 183 ms |
| Rewrites a file 5,000 times | 76 ms | | **258 ms** (255-299; goal 1.5x) | 559 ms |

`python3 -m benchmarks.tables.grid_cost build/bin/output_reader`, on C: processor seconds per GB of files, from the file to the packed result.

| Grid | Library | metacomm |
|---|---|---|
| ESRI ASCII | NumPy: 7.3 | 1.2 (1.2-1.4) |
| GeoTIFF; deflated | GDAL: 0.65; 11.9 | 0.64 (0.58-0.78); 14.3 (12.5-15.0) |
| NetCDF-4; deflated | netCDF4: 0.48; 12.4 | **0.87** (0.86-1.00; goal 1.3x); 13.9 (11.6-14.7) |
| Classic NetCDF | netCDF4: 0.74 | **1.7** (1.3-1.9; goal 1.3x) |

## Summaries

[The journal](last-partial.md) has the methods. The studies were built at `-O1`, on a loaded machine.

| Measure | Result | Goal |
|---|---|---|
| Workers' time in the model, with output of 20 times the links' capacity (`grids --scale 3`, 269 s of work, one run) | 90.7%; **81%** with 88 s of work | 90% |
| Replayed SFINCS grids, against 0.4.0 with `summarize` | 7.6 times as fast with 1,400 members; **2.8** with 140 | 5 |
| Link bytes after the last member, for 140, 1,400 and 14,000 members | 4.9, 5.1 and 5.2 MB; with spare capacity 5.2, 11.3 and 53.5 | Twice for ten times |
| A fold of six statistics and four thresholds, on one idle core | 651-900 MB/s; with weights **259-421** | 500 |
| Memory for 200 million cells | 112 MB in a fold, 51 MB at the master; twice the grid where a member's output is read | Bounded |

## The observer

`python3 -m benchmarks.tables.observer_cost --workers 16 -- COMMAND`, on B: the processor time per member, relative to `xargs -P`.
Each file that a member opens or tests costs time, so use [`observe = false`](../docs/files.md#run-without-the-observer) for members of a few
milliseconds. The figures are from commit 5ffcc89.

| Command | `xargs -P` | `observe = false` | Observed | Observed in 0.3.0 |
|---|---|---|---|---|
| `echo`, with `LANG=C` | 1.35 ms | 1.13x (1.12-1.28) | **1.95x** (1.79-2.04; goal 1.4x) | 1.57x (1.53-1.65) |
| `python3 -c "import numpy"` | 0.14 s | 1.05x (1.03-1.06) | **1.36x** (1.32-1.36) | 1.14x (1.11-1.15) |
