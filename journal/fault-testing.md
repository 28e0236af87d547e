# How the promises were tested

## Problem

The first 18 fault tests on real processes passed on their first run. That says little: each tries one interleaving.
Three more kinds of evidence followed, and each found faults that the others had not.

| Evidence | Good at | Found |
|---|---|---|
| The job simulator | Rare interleavings; about 0.1 s per seed | Four faults in re-issue and forwarding (site-dispatch.md) |
| The history checker, written without reading the simulator's model | What the model leaves out | A new dispatcher re-issued saved units from a lagging mirror: 6% extra executions from pauses alone |
| Reading the code against the promises | Features that the fault tests do not use | `retry` of an earlier round changed the inputs of units whose results were already saved |
| A loaded machine | Start-up races | A site that fails every unit used up the attempts of 15 units while it was the only site that had started |
| Separate machines | Power loss | The status file was empty after a power loss, which reset the counters and would have repeated a `retry` |

The simulator missed the lagging mirror because it bounds executions tightly only for mild seeds, which pause no gateway.
It models routing and death verdicts instead of running them; those have simulations of their own.

## Seeded bugs

`tests/simulation/check_seeded_bugs.py`; the first seed that failed, of those tried in order.

| Bug | Detected by | Seed |
|---|---|---|
| Acknowledge before the commit | job: acknowledged before a replica's sync | 37 |
| No sync of the log | log simulation | 0 |
| Commit without a replica | log simulation | 2 |
| No fencing | log simulation | 0 |
| No deduplication | log simulation | 0 |
| No sync of the spool | job: reported as spooled before its sync | 0 |
| A gateway acknowledges for the master | job: acknowledged before the master | 0 |
| No retransmission to a new receiver | job: did not end | 2 |
| No re-issue of orphaned units | job: did not end | 2 |
| No re-issue after a death | job: not re-issued within the bound | 3696 |
| A kill counts as a crash | job: a valid unit was failed | 40 |
| The first assigned unit is blamed | job: a valid unit was failed | 6 |
| The channel delivers past a gap | job: a message out of order | 0 |

Seed 3696 is beyond the 400 that CI runs. This was before the bound was extended to prefetched units.

With takeover there are 23 bugs, and the latest of their first seeds is 172. The five in elections and voter changes fail
at seeds 4 and 5 of the log simulation. One of those patches had only made the simulator crash, which counted as a
detection; it was corrected, and a crash now ends the script.

## Fourteen machines

Three sites on shaped links, 72 workers, two replicas, `reissue_timeout = "5s"`, 30,000 results of 20 KB. Each result
carried a tag of its execution, and each master recorded every tag that it acknowledged, on a disk that survived the
faults. Within 155 s: power loss on the master (twice, once returning with an empty disk), on a replica, on a gateway of
each of two sites (one during a cut), and on the whole master's site while the master's disk was capped at 40
operations a second; a 25 s cut; a 20 s cut of one link; a paused gateway host; a paused master; a destroyed host.

Four masters made 66,821 callbacks, with 30,000 distinct pairs of unit and tag: no acknowledged result was lost or
replaced.

## 200,000 simulated ranks

`ensemble_simulator --workers 25000 (eight times) --units 1000000 --unit-seconds 2` ended correctly, with one execution
per unit. The master breaks first. At 80,000 results a second, each in a batch of its own because the units are long, it
needed 2.9 s of wall time per simulated second, and the busiest gateway 1.3 s; at 20,000 ranks they needed 0.14 and
0.08. Both include the simulator's checks, on an overloaded machine. The remedy would be to merge single-result batches at
each site's gateway. It was not built: it is ten times past the design target.

## Extra executions from pauses alone

Sweeps of the history checker never lost or changed a value, but 5 of 53 seeds with only pauses, delays and resets ran
2.7% to 6.4% extra executions. There were two causes.

- A gateway resumed from a pause just as the dispatcher was paused, and took over with an old queue. It now works from the
  far end of the queue until the master answers. That helps only if the queue is long: one of four reruns still failed.
  Waiting for the master instead would idle the site for as long as a cut lasts.
- With `reissue_timeout = "2s"`, a site counted as silent after 3 s, which several failovers in a row exceed. The timeout
  bounds a worker's silence inside a site and has nothing to say about a link, so the limit is now 10 s for every job.
  The four seeds that had failed this way then passed.

## Audit of the histories for 0.2.0

| Promise | Checked through |
|---|---|
| One durable outcome per unit, which only `retry` changes | C, table, Python |
| Values are exact, or refused | C, table, Python, MPI |
| Messages in order; with `[mpi_reissue]`, each answer exactly once | MPI |
| Re-issue within the bound, no false death, no lost work, resumption from the log | C; the restart bound also through MPI |
| The job outlives a host and its disk | C, table, Python; for a worker's host, MPI |
| One experiment per revision | C |
| Only a unit that cannot succeed fails | C, table |

Temporary scenarios covered what the checkers leave out: text, gzip, binary and grid outputs compared byte by byte, with
shared `--input` files, an outage and `pause`; a `Pool` whose script is killed; collective operations under gateway faults;
1% and 3% packet loss; and the executions after a restart of every process. All seeds were new.

| Commit | Runs | Failed |
|---|---|---|
| 102e4be | 218 | 6: death counts, and `check_resumption` |
| 42795b6, with both corrected | 194 | 0 |
| 6787de2, on four loaded cores | 70 | 1: the host-loss scenario |
| caf241c, on four loaded cores | 115 | 9: two with extra executions, and seven while the machine's disk was full |

No run had a wrong value.

- `worker_death_count` was up to 12 too high. Agents repeat an exit notice for 10 s, and restarted gateways counted it
  again. Repeated notices are now marked.
- `check_resumption` reported control units, and inputs that a site requested during the audit. It now allows both. It
  cannot tell an audit from a master that issues each saved unit in its stead; the limit on executions in
  `test_workers_continue_through_gateway_and_master_restarts` can.
- In the host-loss scenario, the job ended before the emptied host returned, so the script began a new run, as documented.
  The last unit now waits for that host.
- Open: seed 834010, with 6 s of work and only pauses, delays and resets, ran 990 executions for 900 units. Both gateways
  of a site and the master had overlapping pauses, as in the first cause of the previous section.
- Open: after every process was killed, one site computed 33 acknowledged units again. Probably it ran the leases on its
  disk before it heard the master.

## Runs at full size

Each of these found what no smaller test had.

| Run | Found | Outcome |
|---|---|---|
| 104,000 simulator seeds | 49 failed, 12 of them by never ending. | After the changes to blame, 14 of 102,400. |
| Those 14 | A worker that followed another dispatcher ignored its stop, and stayed unused for the rest of the job. Every probe took the same bad unit. A recall in transit delayed a re-issue. | Fixed. Then 6 of 100,800 new seeds failed, and 2 of another 100,640: all by extra executions or a late re-issue, none by a wrong value or a hang. |
| 20,000 workers | 60% and 67% of the limit, against 95% before leases shrank to a sixteenth of the window. A site gets one lease per plan, and plans are rare with that many workers, so each remote site ran about 1,026 units at a time. The scheduling model did not reproduce it. | A lease on a small window grows with the site's workers: 90% and 93%. |
| `lab` with the loss of the master's host | The workers' host became a spare, and its copy of the log filled the disk. The job paused, and went on when there was space. | All 2 million members verified, at 91.1% of the roofline. The benchmark now keeps that copy in memory. After the fixes to duplicates (scheduling-rule.md) and to memory (gateway-memory.md, master-memory.md), it reached 97.5% at 5f4e2e4. |

At 8afccc5, 2 of 101,200 new simulator seeds failed (5910328 and 6010044), each because one unit ran three times where
the limit is two. We did not find the cause. All 23 seeded bugs were detected.

## Tests that failed by chance

Two runs of CI each had one or two failures that no rerun showed. Repeating the whole suite on many machines, in random
order, gave 39 failures in 26,676 runs, then 4 in 24,346, then 4 in 27,161. Many causes were in the product.
Delaying every file system call with `strace -e inject` reproduced one race in seconds.

| Failure | Cause |
|---|---|
| A master with an old log fenced the current one | A gateway that had relayed no result knew no commit point. All gateways of the site now get it. |
| `status` failed during a takeover | It followed a replica's link twice, and the replica removed it in between. |
| A Python unit returned another's value | It stopped watching a file once it had the file's lock, but programs take no lock. |
| A rank crashed in libfabric's shm provider, which stands in for cxi and efa in one test | 14 of 362 runs on two cores, in `fi_cq_read` while the ranks were exiting. An exchange between all pairs first left 2 of 730. Without the mock, 60 of 60 runs of four ranks failed: the provider names its segment after the source address, which all ranks of a host share. Ranks now use TCP in its place, and the test uses the provider sockets. |

A `Pool` could not resume if its host was lost after a round had reached the replicas and before the call had. Waiting
for the copies would add the mirror's interval to every call. The repeated script now writes the call again and retries
that round.

### Before 0.3.0

About one CI run in eight failed. The suite ran in random order with 12 pytest workers on 8 cores, six times as many per
core as CI then had. Each of the first 10 runs took about six minutes, and 7 had a failure.

| Failure | Cause |
|---|---|
| A member that kills its own child was repeated | The product. The tracer learned of a child at its first stop, which can follow the parent's `kill`. It now adds the child at the fork. With 1,000 children per member, 5 of 5 runs failed before, and 0 of 3 after. |
| The last holder never reported `stalled` | The product. The master was frozen before its first status had been mirrored. |
| A group had 89 failures, not 90 | The product. A worker took a copy of the held unit, and so could not confirm its last failure. It now confirms the failure first, and gets no copy while its units may still fail: without that, 4 of 20 runs on three loaded cores had 89, and with it none of 24. |
| Two members built one program, and were not refused | The renames ran in the other order than their marks. One member was repeated alone, and both values were right. One test now orders them, and another accepts both outcomes. |
| No attempt loaded a checkpoint | The random faults need not cause one. The scenario now kills the ranks until one has. |
| A measured bandwidth was out of range | It depends on the load. A simulated link now checks it, within 15%. That test did not compile at first: two types had the name `LinkProbe`. |
| A result was missing after `limit` | The test waited for any four results, not for that one. |
| A unit of `metacomm.map` ran twice | The script's own process repeats the fastest saved unit, which is only usually not unit 0. |
| Retried units never ran | The only other worker was in a copy of the held unit. The tests now have eight workers. |
| A job was refused for "the removed file hold" | The probe read the file that held its units, which made it an input. It now only takes its size. |

A random delay of up to 2 s before each command of the tests exposed six failures in one run. Four had the cause of the
retried units above. Two remain: the long cut of `test_field_faults.py` must begin before
the home site reaches the held unit, and a takeover history's lost host must return before the job ends.
The second also failed once without the delay, at a load average of 140 to 210 on 32 cores.

Every pytest worker had compiled the codec for two architectures by itself, which was 697 of 3,742 test seconds in random
order. The workers now share what they build.

Of 30 runs on the final code, 3 had one failure each. Their tests were then corrected, and 4 runs with those corrections
passed. The 52 tests that need sshd, Slurm or the host histories' mock ssh server ran separately, and passed 6 of 6 times.

| Failure | Cause |
|---|---|
| A copy of an output directory failed | The supervisor renamed a temporary file meanwhile. |
| A rebuilt library was refused with another message | The worker's check of its repeated answer ended the job before rank 0 had compared the code. The test now turns that check off. |
| `verify` named the damaged units only as missing | The master writes no final index while its last record is uncommitted. That is still so, and the test expects it. |

At ae56b4e, all 38 seeded bugs and all 124 disabled rules were detected, two of the rules only by a crash.

## Tests whose set-up depended on speed

| Test | Failure | Change |
|---|---|---|
| Results of a long cut | Since expired leases run last, the home worker reached the held unit first whenever the other site's lease was shorter than the job. | `site_autonomy` is 10 s instead of 4 s, and the cut comes after 120 results instead of 30. A first repair with 120 units had a smaller backlog, and was undone. |
| A suspension and a timeout | Probably, finding the processes to stop took most of the 4 s. | 15 s against a suspension of 20 s |
| The cases of second executions | The second site had no member to finish during the cut. | Its second member waits for the cut. |
| A takeover at the second site | The test took a result that the follower had synced, but not seen committed, for one that is given up. | It compares with the final results. |
| Any test with ports | A job whose hosts were killed lost its reservations to a concurrent test. | Each pytest worker has a network namespace. |

## Failures that repetition under a stalling disk has found

About 1,900 runs of end-to-end tests, at a load average of 150 to 360 on 32 cores, with a library that held every `fsync` for up to 5 s in each 20 s.

| Failure | Cause |
|---|---|
| A drained site had saved 13 of 14 units | The product. The status divided the durable total among the sites by counts that included unsynced results. No result was lost. |
| A script with other rows got another refusal after the loss of its directory | The product. It could overwrite the call that the master had just sent, and then pair its rows with the results of others. The restored call now stays. A first fix, which only compared the file once more, failed again within three runs. |
| Priority -1 started before priority 0, in 9 of 40 runs | The product. Units without a class were leased just in time, and the others at once. Afterwards, 0 of 36, at a lower load. |
| The status listed a saved unit as running | The product. An execution's report includes earlier units whose results are undelivered. |
| `FileNotFoundError` in the clean-up of any test | psutil 5.9 raises it if `/proc/PID` outlasts its files. |
| No host of the tree had a child | The job ended before the search. The link is now slow until the fault. |
| A takeover came between the kills of several hosts | They are now frozen in one step. |

Three causes remain. A sync that takes more than 2.5 s moves the master in the tests with `reissue_timeout = "3s"`, and a few of them
name its host. A refused worker that needs more than 2 s to exit counts as started, so `metacomm worker` restarts it for ever. And
`syncfs`, which 64 or more shared files take, waits for the writes of every process on that file system.

## Builds beside the tests

CI ran clang-tidy and the portable builds beside the tests, at idle priority, and took 22 minutes. On a slower machine it took 29, and five tests failed: two for faults of the product
(the status's counts above, and [room-for-folds.md](room-for-folds.md)), and three for [deadlines](case-deadlines.md). Idle priority orders only the processes of one kernel. It does not
share out the disk, the caches, or the processor time that a virtual machine gets from its host.

| Option | Verdict |
|---|---|
| Each stage of tests has the machine to itself | Chosen. It costs about 10 minutes, and misses the goal of 18 by more. Races are now sought under load on purpose, and not by CI. |
| Repeat a failed test | No. Most such failures were faults of the product. |
| Keep the tests' files in memory | Not needed: at a load average of 300, the worst of 2,163 syncs took 0.6 s. It would also test another file system than users have. |

Two runs of the end-to-end tests at a load average of 200 to 400 had 10 failures in about 3,000 tests. Two are unexplained, and neither recurred:

- After its agent and its `srun` were killed, a restarted agent did not confirm the job's stop, and its held Slurm job stayed. 80 repetitions passed, 60 of them on two cores.
- A job was refused for a switched link to its program, although it should have kept the first target. 25 repetitions passed.
