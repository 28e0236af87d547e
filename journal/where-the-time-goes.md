# Where the time goes

docs/benchmarks.md has the commands. `benchmarks.lab.report` prints every table here.

## The question for a run on many machines

[The lab's run](lab-run.md) last ran at commit 656ed78, before the observer, contexts, fences, stores and studies. Does it
still reach 95% of its limit, and where does the rest go? One machine cannot answer: the run has 20,480 workers, each with a
tracer, and three logs of 41 GB.

The question for its repetition: does it still reach 95%, and are the master and the gateways within their memory goals, now that the log is compressed and the master's
predictions are smaller? The smallest set of machines that holds it is the earlier one, with fewer cores for two replicas.

The question for a third run: is the idle site of the second one systematic or chance, and what does the release's code reach? It has the same machines and faults, and is reported whatever it gives.

The question for a fourth run: is the result still exact and above 95% after the bug fixes and the changes to leases and re-issues? It has machines of the same sizes, and the same kinds of faults.

## The fourth run, after the bug fixes

One run at commit 1c769ffa, on 31 machines with 128 cores, for about 60 core-hours. Each member has one result, and every field equals a recomputation.
The faults were 48 host deaths at new times, a cut of legacy from 258 to 318 s, and the loss of the master's machine at 578 s and of legacy's dispatcher's at 903 s.
Unlike in the third run, packets had 60,000 bytes, and the replica with 8 cores took over the master.

**1,497 s, or 97.9% of the limit of 1,465 s.** Link time is 1,296 s at a compression of 5.0x. From 40 to 1,440 s, every site computed for at least 97.8% of each 40 s, also during the faults.
Of the 22 s gained on the third run, 8 s are the start and 8 s the changes of allocations. Both depend on the machines' speed, which was not calibrated.
The second run's idle site did not recur. [Its probable cause](supplying-sites.md) has been addressed, which one run cannot prove.

| Phase of the 640 hosts | 50% | 90% | All | Tail |
|---|---|---|---|---|
| Start: all its workers compute | 5.2 s | 7.1 s | 8.5 s | 1.4 s |
| Dispatch: its last unit has started | 1,480.9 s | 1,481.7 s | 1,483.3 s | 1.6 s |
| Computing: its last result is complete | 1,486.2 s | 1,487.6 s | 1,494.4 s | 6.8 s |
| Saving: its last result is durable | 1,492.3 s | 1,496.4 s | 1,496.5 s | 0.1 s |
| Shutdown: its agent has exited | 1,498.8 s | 1,499.4 s | 1,501.4 s | 2.0 s |

| Request | Count | Median | 99% | Worst |
|---|---|---|---|---|
| A result of x86, from its end until durable | 528,694 | Below the clocks' error | 6.1 s | 17.9 s |
| The same of arm | 538,512 | 87 ms | 5.3 s | 21.6 s |
| The same of legacy | 932,794 | 153 ms | 60.6 s | 62.1 s |
| A worker, from the end of a unit to its next | 1,901,556 | 2.3 ms | 25 ms | 1.9 s |
| A unit, from its host's silent death to its re-issue | 1,466 | 17.4 s | 17.8 s | 17.8 s |
| A unit, from its allocation's end to its re-issue | 1,834 | 0.1 s | 1.9 s | **879.5 s** |

The 879.5 s belong to one member of 3 s. Just after the takeover it started three times within 1.5 s, and each time an allocation ended. After three preemptions a unit runs last, and the status advised a longer
time limit for it. It did not delay the end. Why it went to three expiring hosts was not traced; the new master had few durations then.

| All workers' time | Share |
|---|---|
| Computing results that were saved | 97.90% |
| Computing duplicates, losing copies, and units whose host died or expired | 0.16% |
| Between two units | 0.02% |
| Waiting for the start | 0.27% |
| Before a new allocation's first unit, after an old one's last, or dead | 0.77% |
| Waiting for the others, after the last unit has started | 0.87% |

| The busiest thread of | Computing | Sending, receiving | Disk | Waiting for a processor | For another thread | For a message or timer |
|---|---|---|---|---|---|---|
| A worker | 99.9% | 0.0% | 0.0% | 0.0% | 0.1% | 0.0% |
| x86's dispatcher | 25.3% | 3.4% | 0.0% | 4.3% | 0.2% | 66.7% |
| Legacy's first dispatcher | 19.7% | 2.3% | 0.0% | 3.3% | 0.1% | 74.5% |
| Arm's dispatcher | 18.9% | 1.5% | 0.0% | 1.4% | 0.0% | 78.2% |
| The first master | 17.1% | 4.7% | 0.4% | 2.3% | 0.0% | 75.5% |
| The second master | 32.1% | 6.9% | 0.6% | 0.8% | 0.0% | 59.6% |
| Its log's writer | 2.8% | 0.0% | 39.1% | 2.0% | 53.8% | 2.2% |
| The replica that stayed one | 6.7% | 3.6% | 0.4% | 1.1% | 0.0% | 88.2% |

A master had at most 81 MB, and a gateway 436 MB. The log has 18 GiB. The links made the tail: 7,017 of the 9,913 results that became durable after 1,487.6 s were legacy's, and waited 10 to 12 s behind its link.
The shortest members run last, which raises the rate of results. To remove that tail, the master's site would have to get them.

## The third run, on the release's code

One run at commit b6b6f837, with the machines and faults of the second, for about 60 core-hours. Each member has one result, and every field equals a recomputation.

**1,519 s, or 96.5% of the limit of 1,465 s.** Link time is 1,305 s at a compression of 5.0x. No site ran out of units before 1,460 s, so the second run's idle site is not systematic. Nothing was changed
to prevent it, however: it has happened in one of the three runs here.

| Phase of the 640 hosts | 50% | 90% | All | Tail |
|---|---|---|---|---|
| Start: all its workers compute | 15.5 s | 19.1 s | 22.2 s | 3.1 s |
| Dispatch: its last unit has started | 1,495.1 s | 1,495.6 s | 1,496.2 s | 0.6 s |
| Computing: its last result is complete | 1,515.1 s | 1,517.2 s | 1,518.4 s | 1.2 s |
| Saving: its last result is durable | 1,515.1 s | 1,517.2 s | 1,518.5 s | 1.3 s |
| Shutdown: its agent has exited | 1,524.6 s | 1,526.1 s | 1,527.8 s | 1.7 s |

| Request | Count | Median | 99% | Worst |
|---|---|---|---|---|
| A result of x86, from its end until durable | 487,130 | 12 ms | 9.3 s | 28.2 s |
| The same of arm | 588,851 | 126 ms | 6.9 s | 19.1 s |
| The same of legacy | 924,019 | 219 ms | 60.5 s | 62.4 s |
| A worker, from the end of a unit to its next | 1,902,940 | 3.6 ms | 63 ms | |
| A unit, from its host's silent death to its re-issue | 1,492 | 17.3 s | 18.0 s | 18.0 s |
| A unit, from its allocation's end to its re-issue | 1,991 | 0.1 s | 1.3 s | 32.5 s |

| All workers' time | Share |
|---|---|
| Computing results that were saved | 96.48% |
| Computing duplicates, losing copies, and units whose host died or expired | 0.31% |
| Between two units | 0.10% |
| Waiting for the start | 0.83% |
| Before a new allocation's first unit, after an old one's last, or dead | 1.32% |
| Waiting for the others, after the last unit has started | 0.96% |

| The busiest thread of | Computing | Sending, receiving | Disk | Waiting for a processor | For another thread | For a message or timer |
|---|---|---|---|---|---|---|
| A worker | 99.2% | 0.0% | 0.0% | 0.0% | 0.8% | 0.0% |
| x86's dispatcher | 35.8% | 3.4% | 0.0% | 6.6% | 0.4% | 53.8% |
| Legacy's first dispatcher | 31.0% | 2.9% | 0.0% | 5.3% | 0.2% | 60.5% |
| Arm's dispatcher | 21.7% | 2.1% | 0.0% | 2.8% | 0.1% | 73.3% |
| The first master | 34.7% | 6.2% | 0.4% | 6.4% | 0.0% | 52.2% |
| The second master | 43.7% | 7.4% | 0.8% | 12.3% | 0.1% | 35.8% |
| Its log's writer | 2.1% | 0.6% | 38.8% | 10.0% | 46.9% | 1.7% |
| The replica that stayed one | 6.5% | 4.1% | 0.5% | 0.2% | 0.0% | 88.8% |

A master had at most 85 MB, and a gateway 502 MB. The last 77 results were members of about 22 s that started at 1,495 s, at legacy and x86. No link had a backlog then.

## The second run

One run at full size, at commit 111db164 with the [log's change](nothing-is-slower.md) of e53a12e1. It had 31 virtual machines with 128 cores, and took 73 core-hours. The job and the faults were those of
[the run at 280aca2e](#the-run-at-280aca2e). All logs were on disks, and the second master had 4 cores instead of 8. Each of the 2,000,000 members has one result, and every field equals a recomputation.

**It misses the goal: 1,608 s, or 91.1% of the limit of 1,465 s.** Link time is 1,358 s at a compression of 4.7x, and the longest member takes 92 s.

| Phase of the 640 hosts | 50% | 90% | All | Tail |
|---|---|---|---|---|
| Start: all its workers compute | 15.0 s | 20.1 s | 22.7 s | 2.6 s |
| Dispatch: its last unit has started | 1,597.4 s | 1,598.9 s | 1,599.0 s | 0.1 s |
| Computing: its last result is complete | 1,604.8 s | 1,606.3 s | 1,608.4 s | 2.1 s |
| Saving: its last result is durable | 1,605.2 s | 1,606.3 s | 1,608.4 s | 2.1 s |
| Shutdown: its agent has exited | 1,612.3 s | 1,613.7 s | 1,615.5 s | 1.8 s |

| Request | Count | Median | 99% | Worst |
|---|---|---|---|---|
| A result of x86, from its end until durable | 547,658 | Below the clocks' error | 6.5 s | 17.9 s |
| The same of arm | 571,330 | 124 ms | 6.1 s | 18.4 s |
| The same of legacy | 881,012 | 320 ms | 63.0 s | 83.5 s |
| A worker, from the end of a unit to its next | 1,902,615 | 3.9 ms | 89 ms | |
| A unit, from its host's silent death to its re-issue | 1,520 | 17.4 s | 17.7 s | **71.8 s** (goal 30) |
| A unit, from its allocation's end to its re-issue | 3,632 | 0.2 s | 0.9 s | 40.5 s |

| All workers' time | Share | At 280aca2e |
|---|---|---|
| Computing results that were saved | 91.09% | 96.53% |
| Computing duplicates, losing copies, and units whose host died or expired | 0.26% | 0.27% |
| Between two units | **2.24%** | 0.08% |
| Waiting for the start | 0.74% | 0.77% |
| Before a new allocation's first unit, after an old one's last, or dead | **5.19%** | 1.10% |
| Waiting for the others, after the last unit has started | 0.48% | 1.25% |

| The busiest thread of | Computing | Sending, receiving | Disk | Waiting for a processor | For another thread | For a message or timer |
|---|---|---|---|---|---|---|
| A worker | 92.6% | 0.0% | 0.0% | 0.0% | 7.4% | 0.0% |
| x86's dispatcher | 33.2% | 3.6% | 0.0% | 6.1% | 0.4% | 56.7% |
| Legacy's first dispatcher | 34.1% | 3.4% | 0.0% | 7.5% | 0.4% | 54.5% |
| Its other gateway, and second dispatcher | 24.6% | 2.4% | 0.0% | 11.9% | 0.9% | 60.1% |
| Arm's dispatcher | 24.5% | 1.9% | 0.0% | 1.8% | 0.0% | 71.7% |
| The first master | 36.0% | 6.9% | 0.5% | 7.3% | 0.0% | 49.3% |
| The second master | 39.9% | 6.3% | 0.5% | 6.2% | 0.1% | 47.0% |
| Its log's writer | 1.9% | 0.4% | 28.2% | 5.6% | 62.3% | 1.6% |
| The replica that stayed one | 7.0% | 4.3% | 0.4% | 0.2% | 0.0% | 88.1% |

A master had at most 84 MB (goal 96; 228 before), and a gateway 505 MB (goal 512). The log has 19 GB for 40 GB of results. The last results were ordinary members that started last.

### Why legacy ran out of units

The workers waited; no machine or link was busy. Until 1,360 s all sites were 94 to 100% busy outside the start and the faults. From then on legacy, with 47% of the workers, was 8% busy. With
its workers, the 181,000 members that were unsaved would have taken about 135 s, for an end near 1,510 s.

| Second | Queued at x86 | At legacy | At arm | The ETA, s |
|---|---|---|---|---|
| 1,008 | 359,255 | 148,149 | 122,309 | 540 |
| 1,211 | 253,371 | 57,736 | 44,535 | 354 |
| 1,351 | 132,274 | 2,823 | 36,200 | 293 |
| 1,363 | 43,588 | 0 | 39,750 | 271 |
| 1,376 | 103,704 | 0 | 46,436 | 260 |
| 1,449 | 84,207 | 0 | 23,677 | 192 |
| 1,501 | 23,079 | 0 | 19,221 | 115 |
| 1,514 | 50,765 | 0 | 20,199 | 104 |

Measured: from 1,070 s legacy got few leases, although the link towards it carried only about 25 kB/s of 2.5 MB/s. The ETA was that of x86, arm and legacy's queue alone, while legacy still saved 640 results a second. So
the planner gave legacy a small share, and not for its workers or its results. Twice it recalled tens of thousands of units from x86, and within seconds leased them to x86 and arm again.

Inferred from the code, and not confirmed: that leaves the third term of `SiteForecast::CountSavedWithin`, the input path. `TransferModel` takes two confirmations that are 90 ms later than the round trip as a queue, and then the
rate of those small samples as the capacity. A site of 9,600 workers reports only every 500 ms, or 40 ms at best, and its reports share a link that results fill. A low capacity makes the share and the next samples smaller still. It is forgotten
after an idle time, which would explain the two recalls. The status does not show the estimate, and the run at 280aca2e had the same rule, so this may be chance and no regression.

`TransferModel` by itself does show the first step. Given leases of 2 kB on an idle path with a round trip of 160 ms, each confirmed 100 or 300 ms late, it reports a capacity of 20 or 6.7 kB/s. Without the delay it reports none.
That does not prove that this happened in the run.

It is not fixed. Next: give `JobModel` late reports to reproduce it, and let only a sample that fills the window lower a capacity. No estimate should be below `kMinRate`. The re-issue of 72 s was not examined.

## The run at 280aca2e

One run at full size, at commit 280aca2e: 2 million members and 40 GB, on 640 hosts of 32 sleeping workers at three sites. It had 31
virtual machines with 136 cores, 20 of them for the hosts, and took 63 core-hours. Their network has packets of 9,000 bytes, and is slower and less even
than a real one; one of the hosts' machines, for example, lost a quarter of its processor time to other guests. Half of each replica's file system was in memory.

The faults were 48 silent host deaths, 2,580 renewed allocations, a cut of legacy from 250 s to 310 s, and the loss of the master's machine at 570 s and of
legacy's dispatcher's at 903 s. Each of the 2,000,000 members has one result, and every field equals a recomputation.

| | Seconds | How it is counted |
|---|---|---|
| **The run** | **1,518** | From the launch to the last durable result: **96.5%** of the limit (goal 95; 95.9 before) |
| **The limit** | **1,465** | The largest of the next three |
| Work / capacity | 1,465 | The members' nominal times, over 20,480 workers that never fail |
| Link time | 1,311 | The master's site computes, and both links carry results at 20 Mb/s and the run's compression of 4.9x, except during the cut |
| The longest member | 92 | |

### Phases

| Phase of the 640 hosts | 50% | 90% | All | Tail |
|---|---|---|---|---|
| Start: all its workers compute | 15.0 s | 19.0 s | 25.1 s | 6.1 s |
| Dispatch: its last unit has started | 1,493.7 s | 1,494.4 s | 1,494.5 s | 0.1 s |
| Computing: its last result is complete | 1,500.2 s | 1,503.9 s | 1,517.8 s | 13.9 s |
| Saving: its last result is durable | 1,506.2 s | 1,511.5 s | 1,517.8 s | 6.3 s |
| Shutdown: its agent has exited | 1,520.4 s | 1,521.5 s | 1,523.9 s | 2.4 s |

### Single requests

| Request | Count | Median | 99% | Worst | The slowest 1% waited for |
|---|---|---|---|---|---|
| A result of x86, from its end until durable | 533,777 | 3 ms | 22.7 s | 30.1 s | The takeover |
| The same of arm | 531,586 | 109 ms | 22.7 s | 30.2 s | The takeover |
| The same of legacy | 934,637 | 203 ms | 62.1 s | 63.9 s | The cut |
| A worker, from the end of a unit to its next | 1,908,646 | 3.3 ms | 56 ms | | |
| A unit, from its host's silent death to its re-issue | 1,522 | 17.4 s | 17.8 s | 18.2 s | The timeout (goal 30 s) |
| A unit, from its allocation's end to its re-issue | 1,108 | 0.2 s | 2.3 s | 2.3 s | |

The commit position is sampled every 10 ms, and the clocks agree within tens of milliseconds, so the first median only shows that it is below that.

### What the machines did

All workers, from their traces, up to the last result:

| | Share | Seconds |
|---|---|---|
| Computing results that were saved | 96.53% | 1,465 |
| Computing duplicates, losing copies, and units whose host died or expired | 0.27% | 4.1 |
| Between two units: sending the result, and waiting for the next input | 0.08% | 1.2 |
| Waiting for the start | 0.77% | 11.7 |
| Waiting for a new allocation's workers to start, for the end of an old one that fits no unit, or dead | 1.10% | 16.7 |
| Waiting for the others, after the last unit has started | 1.25% | 18.9 |

Threads, up to 1,503.9 s, when 90% of the hosts had finished computing. The scheduler's counters give the time on a processor and in its queue. Samples of kernel
stacks split the system time, and 21 samples a second of each thread's state split the rest. The workers are those of 20 hosts, sampled twice a second, and their members' sleep counts as computing.

| The busiest thread of | Computing | Sending, receiving | Disk | Waiting for a processor | For another thread | For a message or timer | All threads, cores | Peak memory |
|---|---|---|---|---|---|---|---|---|
| A worker | 98.6% | 0.0% | 0.0% | 0.0% | 0.2% | 1.2% | | |
| x86's dispatcher | 26.6% | 3.6% | 0.0% | 5.5% | 0.2% | 64.1% | 0.82 | 468 MB |
| x86's other gateway | 10.4% | 2.9% | 0.0% | 4.4% | 0.3% | 82.0% | 0.52 | 388 MB |
| Legacy's first dispatcher | 24.5% | 3.0% | 0.0% | 6.1% | 0.3% | 66.1% | 0.90 | 434 MB |
| Its other gateway, and second dispatcher | 23.3% | 3.2% | 0.0% | 6.4% | 0.2% | 66.9% | 0.95 | 470 MB |
| Its spare: a compressor | 40.6% | 0.2% | 0.0% | 0.7% | 58.0% | 0.5% | 0.61 | 252 MB |
| Arm's dispatcher | 19.5% | 1.9% | 0.0% | 1.3% | 0.0% | 77.3% | 0.62 | 293 MB |
| Its other gateway: a compressor | 20.5% | 0.1% | 0.0% | 0.4% | 78.6% | 0.3% | 0.54 | 302 MB |
| The first master | 32.3% | 7.9% | 0.6% | 13.7% | 0.1% | 45.4% | 0.75 | **228 MB** |
| Its log's writer | 2.0% | 0.4% | 41.0% | 10.9% | 44.0% | 1.6% | | |
| The second master | 28.4% | 9.0% | 1.3% | 1.8% | 0.0% | 59.5% | 0.88 | **152 MB** |
| Its log's writer | 2.0% | 0.2% | 73.5% | 1.4% | 21.9% | 1.0% | | |
| The replica that stayed one | 6.1% | 4.3% | 0.7% | 0.4% | 0.0% | 88.6% | 0.39 | 51 MB |
| Its log's writer | 1.8% | 0.1% | 70.8% | 0.4% | 25.6% | 1.2% | | |

A writer syncs whatever has arrived, so its share of time on the disk is no sign of saturation. Legacy's link to the master sent for 92% of the time that it
was up, and its detour through arm for 19%. Arm's link, with that detour, sent for 74%.

### Why the last ones were last

10,371 results became durable after 1,503.9 s. No machine was slower, and none of them was late through a fault.

| Cause | Count | Median start | Median duration | Median wait until durable | Last |
|---|---|---|---|---|---|
| Waited behind legacy's link for longer than it ran | 7,478 | 1,486.3 s | 8.1 s | 13.9 s | 1,511.6 s |
| The same at arm | 967 | 1,492.1 s | 5.8 s | 6.8 s | 1,506.1 s |
| Ran for longer than it waited | 1,926 | 1,489 s | 9 s | 7 s | **1,517.8 s** |

The last 6 s belong to about 30 members of 20 to 30 s, which started among members of 8 s (1 below). Before that the links were the limit: the longest members
start first, so the last 40 s have the shortest, and twice the usual rate of results. The backlog reached 237 MB at legacy and 96 MB at arm.

## What the run showed

| | Symptom | Cause | Fix |
|---|---|---|---|
| 1 | Bursts of up to 245 long members started at one site, long after they were due | The search for the longest queued unit forgets the units that it passes. One that a worker returned unstarted stayed forgotten until the index was next rebuilt. | A unit that is queued again is restored. |
| 2 | Nothing was saved for 30 s after the master's loss, although the takeover began after 17.7 s | Each worker tested whether its pipes were regular files, by the names `pipe:[N]`. The observer logged those as inputs, in 95,000 records, and the new master checked each one under its tracer. | Only absolute paths are tested. |
| 3 | The master had 228 MB (goal 96) | 48 bytes of features for each unstarted unit, and 8 to 32 for its prediction | [One byte for each feature, and 2 for a prediction](master-memory.md#predictions) |
| 4 | The master's thread was busy for 40% of the time | Among others, each fit predicted all known units again, every 16,384 results, which is quadratic in the job's size | At most 16 predictions for each result |

Cause 1 probably also made the 800 late members of the earlier run. It was found from the bursts, each of which began at one instant, with ids from all over a site's queue.

Wrong guesses for 2 were the audit of the inputs, and reads for the spare's copy on the master's own thread. The thread samples showed 60% of the time in
`ptrace_stop`, and the gaps between the log's batches showed one small record for each worker.

A rehearsal showed re-issues after 40 s. That was the driver's fault: SIGSTOP stops only one thread of a worker whose tracer is stopped too, so
its other thread went on sending heartbeats. The run's first four deaths were still made that way.

## What stands in the way

| Loss | Measurement | Why it stays |
|---|---|---|
| The start, 0.8%, and most of the 1.1% | A machine starts 1,000 workers on 4 cores, at about 25 ms each. 75,738 of 103,000 workers started twice, because the machines differed in two [environment variables](../docs/environment.md). | A real host starts 32 workers on 32 cores, every 12 hours. |
| The links' tail, 0.8% | The last wave has 15,040 remote results, which take 12 s on the links. The remote workers idle for half of that at least, or 0.3%. | Getting there needs leases that give the master's site the shortest units. At the lab's pace the links have 120 times as long, and no tail. |
| 9,400 copies in the tail, of which 4,300 at arm | They cost 0.16% of the workers' time, which was idle. Those at x86 shorten the tail; those at arm add to a link that legacy's detour shares. | Not measured apart. |

## Against release 0.4.0

The suite's `main` had shown 28% more processor time per unit, and a worst re-issue delay of 21 to 36 ms for 19.

A profile had three times the `sendmsg` and four times the `epoll_wait`. An agent had begun to state its id in the handshake, where its workers expect 0.
So each worker of `metacomm run` silently dialled the gateways itself, with its own heartbeats. Hosts of `metacomm worker`, as in the run above, have the id 0. A test now
checks that workers have no TCP connection.

`main --scale 0.3 --peers none --emulate-links`, alternately at a load above 150, all processes of the benchmark with its verification:

| | 0.4.0 | Before | With the tunnels |
|---|---|---|---|
| Processor seconds | 61.9, 66.7, 69.6 | 72.9, 79.3, 85.3 | 66.1, 69.7, 78.1 |
| Context switches, thousands | 421, 401, 398 | 568, 603, 546 | 438, 432, 436 |
| System calls, millions | 1.65, 1.64, 1.63 | 2.07, 2.16, 2.08 | 1.79, 1.78, 1.81 |
| Gateways' time per unit, ms | 3.8, 4.2, 4.4 | 4.5, 4.9, 5.2 | 4.3, 4.5, 5.3 |

Most of the remaining system calls are those of the workers and their tracers, which now also stop at tests of paths.

The re-issue delay is the shorter of the wait for a free worker, and the restart of the killed one. The first has not changed: a median of 7 to 8 ms with 200 workers.
The restart takes 40 to 41 ms on the loaded machine, against 33 to 36 (medians of 30 kills, three times each). The tunnels did not change that, although that
was the guess. A starting worker stops about 59 times for its tracer instead of 47, and reads more files before it; no single step explains the difference. It is not fixed.

## A second, shorter run

The question: do the fixes 1 to 3 show with 20,480 workers? It ran once, at commit 13a10c11, which also compresses the log, on the same kind of machines with all logs on their
disks, for 22 core-hours. The first 62 s of the full job gave the master's memory. Then 500,000 members ran with 16 host deaths and the loss of the master's machine
at 220 s, and without a cut. Every field was correct.

| | The full run | After the fixes |
|---|---|---|
| The master's peak memory, a minute into 2 million members | 214 to 220 MB | 70 MB |
| No result is saved after the master's loss | 29.8 s | 17.6 s, which is the timeout |
| Members above 20 s that start in the last 20 s of dispatch | 32 | 0 |
| From the last first start to the last first execution's end | 23.3 s | 6.9 s |
| From that start until the links are empty | 17 s | 18 s |
| The master's thread is busy | 38 to 41% | 40 to 44% |

It took 411 s for a limit of 366 s. Its 44 s of loss are the same start and tail as the full run's, and 11 s for a host that died at 384 s, after the last start: one of its units had no copy, and ran
again after the timeout. The cause of that missing copy was not examined. Fix 4 does not show at this size, and was not measured at the full one.

So the links are now the whole tail, and the next thing to change.
