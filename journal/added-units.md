# Units are added in the order of the log, and a Pool's calls are log records

## Problem

A round waits for its slowest unit. With lognormal durations (sigma 1) on 64 workers, an optimizer that called `Pool.map`
with 64 or 256 items kept 13% or 36% of the workers busy. `Pool.map` also held a lock, so Optuna's 16 threads ran one at a
time: 59 s for 96 trials.

## What depends on what

A retry must discard the units that were planned from the retried outcome. Three ways to know them, compared on paper:

1. **A round for each addition.** It needs no new concept, but a million additions make a million round ends in the job
   record and in every checkpoint, and input hashes do not merge across rounds.
2. **The unit count at the position of the outcome.** It is nearly exact, but needs the index or a scan of the log.
3. **Every unit after the retried one,** or after its round. Unit *u* was added before any later unit, so what remains is
   closed under dependency. The state is one range. It discards about one unit per worker more than option 2. Chosen.

A seeded simulation of masters that move, retries and revisions checks that every master adds the same units (`master_callbacks_test.cc`).

## How calls reach the master

Files that agents mirror, as in 0.2.0, need a scan and a sync for each call, and could be lost while their round was in the log;
the client had to verify input hashes for that case. Now the script dials the master, and the calls are the inputs of addition
records. The script still reads outcomes from its own copy of the log, so a repeated script needs no job, and there is one path
for first runs and replays. Matching by content makes a resend after a takeover idempotent without any exchange of ids.

`cancel()` must mean that the call never runs, but sites lease far ahead. Holding calls back in the script would lose them with
its host. So all calls are logged at once, and the script releases two per worker, plus those that have ended in the last 0.25 s.
The price is that a cut site has few submitted calls in advance.

Leasing a call before its record is committed would save one sync. A lost record could then give its id to another call, so every
master would have to begin a generation, which sends the shared input to each site again. Not done: the round trip is 2.3 ms without it.

## What each change gained

`benchmarks.executor`, with as many calls submitted as there are workers. The machine was loaded unless it says idle.

| Change | Figure | Before | After |
|---|---|---|---|
| `submit` instead of rounds of 64 | Busy share, 64 workers | 13% | 92.2% |
| No copy on a worker that has just ended a unit, and a plan when it is due instead of at the next tick (measured together) | The same | 92.2% | 99.1%; idle 99.4% |

The second was a surprise: for 2 ms after each result its worker looked spare, and got a copy of whichever unit was late.

A wrong guess: 640 workers at three sites first measured 64%, and overdue units, which the forecast takes to end now, seemed to
make the nearest site queue new units. Counting them as busy changed 90.9% to 91.1%, and was removed. The benchmark was at fault:
its window ended at the last start, which a kill in the tail delayed. What remains is mostly the round trip, for which a remote worker
waits after each call unless more calls than workers are submitted.

## Three sites with one call for each worker

With *N* calls open on *N* workers, each call that is on a link or in a queue is an idle worker. With 470 of 640 workers behind a round trip
*r* of 160 ms, and a mean call *T*, the limit is 170/640 + 470/640 · *T*/(*T* + *r*): 88.0%, 95.5% and 96.6% for medians of 0.5, 1.5 and 2 s.
A kill each second costs another 0.2 to 0.7 points. So with calls of 0.5 s, 95% needs more calls than workers.

We had blamed the round trip for all of the gap. Timing each call showed otherwise: at the master's site calls waited 262 ms on average
before they started, while a remote site was half idle. Saving each unit soonest is the wrong aim here, since a unit in a queue adds
no throughput. The earlier attempt above changed the forecast, and left that aim.

| Change | Median call, calls open | Before | After |
|---|---|---|---|
| Each worker gets a unit before any queue does (no kills, loaded machine, one run each) | 1.5 s, 640 | 89.9% | 94.6% |
| The same | 0.5 s, 640 | 75.8% | 83.8%; 86.0% on an idle machine |
| Further units are spread by round trip (kills, idle machine; the counts differ, so this is not the change's gain alone) | 0.5 s; 720 before, 768 after | 87.3% to 91.6% | 95.2%, 96.4% |

Not built: keeping the calls that are predicted to be short at the master's site. With perfect predictions it would halve the remote calls,
which gives 93% at 0.5 s on paper, and it needs each call's features before its lease. Left: while a script submits its first calls the job
is not yet in a steady state, so the master's site queues some of them.

## The input audit

A restarted master checked all inputs of each round before it planned the next: 30 s for 1,500 inputs of 20 ms. It now samples for
2 s and checks the rest meanwhile, and the next round starts after 6 s. Sampling alone would miss changes. But a program may keep
only its latest round's state, so a difference in an earlier round restarts the master with the old, ordered check.

## Appending

`--append` first replaced the table and restarted the master, which is the path of a resume: the sites' sessions began anew, all inputs
were audited again, and the predictor lost its samples. Now the callback thread loads the table, checks that it extends the old one, and adds
the units as it does those of `mc_add_units`. The log gets a job record and no addition record, because the attributes have the rows' checksum,
and because an addition record tells `limit` and the planner that the program adds units. A file that the new rows share is fetched on demand,
since announcing it would change the description that every worker has prepared for.

The rank's argument identifies the rows, so a rebooted origin was refused with the longer table. Leaving the rows out of it would have let an
origin with an empty disk rejoin with any table. Instead `--append` writes the new checksum into the launch plan, which the holders mirror.
