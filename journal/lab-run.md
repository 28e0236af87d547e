# The lab's run as it really is

docs/benchmarks.md has the commands, and docs/performance.md the current figures.

## Problem

The earlier full-size run had 640 workers and nearly equal members of 0.4 s, on one machine. The lab has 20,480 workers,
members that differ by a factor of 77, and allocations that expire. Each of these had been measured by itself, and the
scheduling model gave 98% for the lab's size. The model has no processor time, and its inputs have no member number.

## What is scaled

Members of half an hour become 15 s, and allocations of 12 hours 370 s. Slurm's 30 s between SIGTERM and SIGKILL become
0.25 s. Nothing in metacomm is scaled, so at the lab's pace the 18 s until a silent host's units run again, or the 20 s of a
takeover, would be over half an hour, and the 7 s of the start a quarter of an hour. The links are not scaled either: they carry 120
times the lab's traffic, and are as much the limit as the workers. So are the gateways' and the master's threads.

No machine had 40 GB of disk. Each replica's file system was btrfs over a file on its disk and one in memory, so its syncs
were cheaper than a disk's. The first master was destroyed before its own disk was full.

## Runs

One each. The causes are shares of the workers' time from the launch to the last saved result.

| | 400,000 members | All, before the fixes 3 to 6 | All |
|---|---|---|---|
| Commit | 7045539 and the drivers | a0c737f | 656ed78 |
| Seed; compression on the links | 1; 4.54x | 2; 4.01x | 1; 5.07x |
| Work / capacity; link time | 293 s; 286 s | 1,466 s; 1,528 s | 1,465 s; 1,287 s |
| Makespan; share of the limit | 347 s; 84.4% | 1,599 s; 95.6% | 1,528 s; 95.9% |
| Start | 2.0% | 0.4% | 0.5% |
| Dead hosts, and the change of allocations | 1.6% | 1.3% | 0.8% |
| Executions that were ended, or duplicates | 2.2% | 0.7% | 0.24% |
| Idle between two units, nearly all behind a full link | 1.6% | 3.7% | 0.03% |
| Idle after the last unit has started | 8.1% | 2.2% | 2.6% |
| Peak memory of the master; of a gateway | 86 MB; 376 MB | 190 MB; 593 MB | 175 MB; 520 MB |

Every field of every result was correct in each. The last two differ in their data, so their makespans do not compare. The fixes
show in the re-issues: 12,100 against 5,000 until the last unit started, 1,500 of them for deaths. A full run takes 55 core-hours, so the fixes were not run one by one at this size.

## What the runs showed

| | Symptom | Cause | Fix | Its own effect |
|---|---|---|---|---|
| 1 | The master's thread was saturated, and results of its own site waited 10 s in the tail | Long units that start early, and short ones that fill an allocation, split the leases into very many ranges. Every plan and report copied them as tree nodes | `RangeSet` keeps sorted arrays of 256 ranges | In the model, Subtract and Intersect fell from 25% and 15% of the samples to under 7% each, at another point of the run. The master's site had no backlog in the next run's tail |
| 2 | Units of an expired host ran again after 17 s, and ended the run | The agent was killed before it had reported | A lost connection at the time limit is a preemption | Not measured by itself |
| 3 | Legacy's dispatcher stayed at 100% of a core | A check of 9,600 workers took as long as its minimum interval, and some host always expires. Each allocation also left 32 circuit breakers, and 60,000 waiting results were searched for duplicates five times a second | Longer intervals for large sites and backlogs; healthy breakers are forgotten | The two were 44% and 16% of the thread's samples |
| 4 | After the takeover the ETA swung between 100 s and 1,000 s, and long units started at half of the run | The predictor's 2,048 samples covered 2 s. Of units that end together, the one with the lower member number started earlier and is longer, so the number explained everything | The samples span 16 units of each worker | With 20,000 workers, later members of 10 s are predicted as 8.9 s instead of 0.1 s |
| 5 | Three units ended 16 s after all others | An underpredicted unit went to one expiring host after another, since those ask most often, and after three preemptions it ran last | Each preemption doubles the time that the unit needs | None in the model's `allocations` regime, whose hosts all expire together |
| 6 | In the model, the end of a whole site's allocation took minutes of processor time | Each waiting worker tested each preempted unit after each message | The search ends after 16 units that are too long | From 86% of the samples to under 7% |

For 1, one flat array would move megabytes for each started unit, and rewriting the planner's twenty set expressions as
updates would have traded its clarity for the same gain. The dispatch rate did not suffer: 35 million units/s (35-39) against 0.2.0's 28 (26-34).

The first guess for the many early preemptions was the driver, which timed the limit from before the agent's start. That was
worth a second at most; the biased predictions of 4 are the likelier cause.

## What is left

[A later run](where-the-time-goes.md) found a cause for the 800 long members that ended the last one, and reduced the master's memory.

- The bias of 4 remains during a master's first six units per worker, where predictions are 0.3 to 0.7 of the truth. Ignoring a feature
  that equals the unit id would miss sorted tables, and hurt jobs whose cost does rise with the id. It was not built.
- In the tail, results that wait behind legacy's link are copied to arm too, whose link they share through the detour.
- Link time assumes that every site runs members of the mean length. Giving the master's site the short ones would lower it.

## The stall at `--scale 0.35`

`lab --scale 0.35` once stalled at 65% on a machine with 32 GB. Repeated there, it stalled at 63%, with `/dev/shm` full:
the benchmark keeps a replica and the spare in it, which need 28 GB of its 16. `status` said "no space is left on the disk of replica 1", and
within 6 s of enlarging the file system the job had saved 30,000 more results. The scenario now checks that space first.
