# One scheduling rule

Replaces the site rules of lease-sizing.md, and the stale-mirror and blame rules of site-dispatch.md and
fault-testing.md. docs/internals/scheduling.md describes the result.

## Problem

The first scheduler reached 95% of the limit on the shapes that it was tuned on. Each later fault had got a rule of its
own: one duplicate for a straggler, one for a silent site, a backlog limit, a ramp, the far end of a stale queue. Between
them were holes: a second hang, a hung site, or a lost duplicate stalled the job; 12 long units on 12 workers took two
waves; and 3 MB results made three sites several times slower than one. One broken worker of 8 failed 177 of 200 units.

## Options

1. **More rules.** Each hole has an obvious patch, but two rules already conflicted, and eight could be removed without a
   test failing. Not tried.
2. **Assign every unit at the master.** It makes the rule literal, but a site could not work through a cut, and a tiny unit
   would cost a wide-area message. Not tried.
3. **The rule in aggregate.** Greedy placement of equal units has a closed form: find the least time by which the sites'
   forecasts add up to the unstarted units. Built.

Moving an unstarted unit could have been a copy plus a cancellation, which would remove recalls and save a round trip. But
the two race, and a run without faults must execute each unit once, so recalls stay.

## The tests came first, on their own model

The job simulator moves real bytes in packets and sends real heartbeats. A shape with 100 MB results or 10 h units would
take minutes there. So the sweep runs the real scheduler, dispatcher and worker, and only counts bytes on the links. It
leaves out the relay's credit and spool, a worker's result buffer, compression and detours; the benchmark on real
processes covers those.

Share of the bound on the same 480 shapes, after each change:

| Change | Mean | Worst of those over 30 s | Below 80% |
|---|---|---|---|
| The rule; on an untested path a transfer is late only after 3 s | not run on all; 12 of 100 below 80% | 45% | |
| An untested path is no faster than it has shown, when judging a copy | 94.3% | 6% | 41 |
| A further copy waits for the unit's time, not for the previous copy's estimate; a queue shows after 50 ms, not 600 ms | 95.6% | 79.5% | 27 |

The 6% was a copy placed on an untested slow link. It was then known to be late, but "each further copy waits twice as
long" was counted from that late estimate. The two changes of the last row were not measured apart.

## What did not work

- **Copying by the rule alone broke the 1% bound on executions** in history seed 520, in one of about three runs. A link
  was slowed to 2 Mb/s for 2.6 s behind a 2.4 MB result, and 53 results behind it were computed again. That does save
  time, and nothing tells it from a link that stays slow. So a path that used to be prompt now gets the silence timeout
  before more than two results per worker are copied: 24 of 24 runs of seeds 515 and 520 passed. The price is up to 10 s at
  the end of a round.
- **Dropping the expiry of leases.** Copies make it unnecessary for the makespan, but they start only when everything else
  is done, and are never held in advance. It stays, at `site_autonomy`.
- **Horizon equal to `site_autonomy`.** Refills come in sixteenths, so a site held between 11.25 and 12 hours.
- **Copies in the ordinary queue.** The master sends a copy just before workers become idle. With its low id it then
  overtook the last ten queued units, hung like its original, and kept them waiting. Copies now have the last turn.

Taking an unmeasured path to be like its opposite direction changed nothing in the sweep's mean, and took the worst of
the first 16 shapes on real processes from 58% to 81% (one run each).

## Against the first scheduler

On 32 idle cores, alternately, three runs each at `--scale 0.3` with emulated links; the builds differ in more than the
scheduler.

| Scenario | Before | After |
|---|---|---|
| `dispatch`, million units/s | 29.3 (22.5-31.2) | 28.0 (24.7-31.1) |
| `tiny` | 93.0% (92.9-93.3) | 93.3% (93.3-93.8) |
| `main` | 86.2% (85.5-87.6) | 86.2% (85.8-86.4) |
| `link-random` | 91.2% (89.3-91.6) | 89.8% (88.7-89.9); the same steady rate |

The named constants fell from 39 to 24, but the code grew from 1,825 lines to 2,791. Blame, the transfer model and
reports on change are new, and outweigh the special cases that went.

## An old mirror

The far-end rule guessed where a stale queue was still valid. The workers know: each remembers its last 128 saved batches,
and tells a new dispatcher. That needs no notion of a pause.

## Blame

"A unit has failed when it fails on workers that succeed with others" leaves open *when* they succeed.

| Evidence | Flaw, on paper |
|---|---|
| The worker's previous execution succeeded | An outage fails one unit per three workers: each failure is some worker's first |
| Its next execution succeeds | The end of an outage confirms the last failures; with 90% bad units each runs 30 times |
| Back off, and wait for a success elsewhere | At the end, bad units and an outage look the same. Any timeout either fails good units or delays bad ones |
| Another unit started and succeeded between the last two attempts; if there is none to run, run a saved one again | Chosen |

The saved unit is a control experiment, and also tells a broken worker from a run of bad units. The scenarios then found:

- A last attempt ran at a broken site before any other had connected, or went to a second broken site: 3 of 3,000 units
  failed on real processes. Sites are now ranked by their successes, and last attempts wait for the first one.
- A restart of the master during an outage forgot that a last attempt still needed evidence: 4 of 400 failed.
- With 1,000 bad units at the end, doubling the limit after each false alarm cost over 33 unit times in control units and
  restarts. Growing it eightfold costs 12.

### The worker that failed gives the evidence

That rule left two windows. Fewer than four failures at the end of a round got no control unit, to save a unit time, so an
outage just then failed them. And `max_attempts = 1` has no "between the last two attempts". A test with random outages,
broken workers and bad units then judged the options:

| Option | Result |
|---|---|
| Treat `max_attempts = 1` as 2 | Not built: every bad unit would run twice against the setting |
| Always run the control unit; with one attempt, wait for the same worker's success | 39 of 1,500 seeds wrong or endless. A broken worker left units with one attempt, since a success anywhere vouched for it, and the next fault took that. Waiting units were also recalled back and forth for ever |
| Hold back that one charge until the worker that failed has succeeded; drop it if its probes fail | Chosen: 0 of 1,500 |

The master no longer knows of evidence, because a charge without it is never logged. A unit that corrupts its process
would never be charged, so a success after one restart counts as a kill. With rounds added to the test, an outage at the
start of a round moved units to a site that had never run any and so had no control unit; such a site now returns them
uncharged. After that, 1 of 5,000 seeds fails: with one attempt, a worker at such a site stayed idle until the outage was
over, and then confirmed its failure.

The price is one unit time when a round's last unit is bad.

A member that cannot run twice (`mkdir` of its own archive) fails as a control unit, so a bad last member stalled the job
for ever. Nothing tells that from an outage. A fixed timeout would either fail a whole ensemble in a long outage or keep
a small job waiting, so the wait doubles with each unit at stake: 22 s for that job, and years for 25 units.

## Review of the sweep

By a model that wrote neither the scheduler nor the bound. No reference was changed.

| Question | Finding |
|---|---|
| Is the lower bound one? | Yes. Each corner is a necessary condition, so a cut, which makes the expression nonlinear, can only weaken it. The search needs no monotony either: a site that cannot deliver *n* results cannot deliver more. No makespan of 6,000 shapes was below it. |
| Can it be reached? | Not always. It knows speeds and cuts in advance, ignores `site_autonomy` (seed 1953 is cut for 107 days), and lets a site store any number of inputs. One unit and eight sites of unknown speed can give 25% to any scheduler that runs it once. These shapes still count as misses. |
| 40% are compared with list scheduling | That is weak for some: the scheduler beat it by over 10% in 68 of 808 shapes, by 2.5 times at most. In 271 of them only the sizes vary. Shares are capped at 100%, and the shapes with a true bound have the same median (99.9%) and 10th percentile (84.8% against 85.0%), so the summary is not flattered. The sweep now prints them apart. |
| The launch of 0.5 s | It flatters the 20% of shapes under 5 s: the worst of the first 2,000 is 1.8% without it, and 6% with it. The sweep now prints both. |
| No real gateway | This hid the largest losses. Real processes were 20 to 35 points below the model on the shapes of the next table, for three causes that the model lacks. Only `benchmarks.shapes` can judge large inputs and results. |

## Losses by kind

On real processes, one run each on a loaded machine:

| Cause | Change | Seed: share |
|---|---|---|
| A worker sent a large result 1.5 MiB per round trip, before its next unit | One result of up to 32 MiB stays in transit | 883: 65% to 90%; 713: 76% to 86% |
| Two gateways' confirmations came together, and the second made a slow path look fast | They form one sample | 799: 74% to 83%; 713: 86% to 97% |
| The codec's context mixer ran on incompressible inputs | It skips noise | 338: 61%, against 92% without compression |

In the model, on the 640 of the first 2,000 shapes whose reference is 0.7 to 100 s, each on top of the previous:

| Change | Mean | Below 80% |
|---|---|---|
| Before | 90.8% | 96 |
| One late sample of 4 KB is a capacity | 91.5% | 83 |
| Leases of a sixteenth of the window, not half (with a smaller first window of results, which lost 0.2 and was dropped) | 91.8% | 78 |
| Only a sample 1.5 times as fast refutes a capacity | 92.4% | 71 |
| The few units of a silent site are copied after a missed heartbeat | 93.3% | 67 |
| Few includes one unit per worker of the job; an outcome triggers a plan | 93.7% | 63 |
| 64 KiB instead of 4 KB, since a slow sync would throttle a real site | 93.5% | 69 |

No gain, and dropped: a finite rate for an untested path (93.3% to 93.4%); and, on 596 shapes with few long units (97.9%),
doubling the factor for overdue executions, quadrupling it at unmeasured sites, or taking their oldest execution as their
unit time (97.9% to 98.0%, with more copies). Copying up to 10% of the work after a short silence gained 0.5, but breaks
the promise that delays cost 1% of the executions.

The job simulator then found a third execution of a unit in 6 of 2,500 mild seeds. A second copy now waits two unit times
from the first one's start, not one from its lease, and never for a short silence. That costs 0.4 of the mean above; with
one unit time, 1 of the seeds still failed.

On seeds 2,000 to 3,999, which were not tuned on, the shapes below 80% fell from 162 to 119 before that change. What remains is a cut site that
holds many units (10 s), jobs so short that one copy's 600 ms matters, and one unit per worker at sites of unknown speed.

## Repeated executions

Twelve simulator seeds, and a few runs on real processes, ran a unit too often or too late. Traces of
every lease and assignment gave these causes:

| Cause | Change |
|---|---|
| A site's ABI refused the control unit, and the master sent it again for ever (257 executions) | It sends another one each time |
| A new dispatcher had no control unit and no master, so all its workers probed one bad unit | A unit is then a probe once per 10 s |
| A silent death re-issued a unit whose copy had just started at the same site | That copy is the re-issue |
| A recall took a killed worker's unit across a link that was then cut | The site keeps it for 3 s |
| A paused dispatcher woke with leases that its successor had returned | It asks the master first |
| Two dispatchers had the same term. The master rejected the winner for 2 s, which ran the stale leases from its disk | The master breaks ties as the site does, and a rejection extends the wait |
| Leases behind a paused gateway were copied after 3 s, and then ran too | Many of them wait 10 s, like a silent site's |
| A last attempt was copied | It counts as a copy itself |
| A restarted master copied a unit of a round that it had not replayed yet. **The input, and so the saved result, was wrong** | No input is made beyond the open round |

The causes on real processes were read from recorded histories, and then tested in isolation; those runs do not repeat.

Three limits had been loosened. None can be met as it was, so each now names the exact exception:

| Limit | Why the first one cannot hold | Now |
|---|---|---|
| One copy of a unit under mild faults | In seed 5396 the sites of the original and of the copy are both cut for 10 s, which nothing tells from their loss | One copy, and a further one only if the previous copy's site was cut, and silent for 10 s. The loosened limit gave one to every open unit for any long cut, and one for each silent death |
| A bad last unit costs only its attempts | Until a control unit has run, it looks like an outage | Exactly one more execution, on the worker that failed, and 0.1 s of slack in time instead of about 1 s |
| A restarted master issues no saved unit | The same | Only while a failed unit awaits its outcome, and never to a worker that has just succeeded. The audit is required again |

With these limits, 2 of 102,400 new seeds failed. Both came from the discarding below, which had acted on a directive that
the dispatcher ignored.

## Duplicates on a link-bound run

We took the 3% to 7% of extra executions in `lab` for copies made during the cut. The trace showed none then. All came at
the end, and copied the backlog of the site that had been cut, for two reasons:

- After a gateway's restart, its spool and its sibling held the same results: 31,500 for 14,600 unsaved units. Both sets
  crossed the link. Gateways now discard unsent results whose units are finished.
- The backlog of an outage did not count toward the window, so it never drained, and each outage of the master added to
  it: 31,000 results, or 130 s, near the end. It now counts where the workers are faster than the link.

Forbidding those copies would only leave the master's site idle. At `--scale 0.1` on a loaded machine, one run each:

| | Executions per unit | Share of the roofline |
|---|---|---|
| Before, at twice the load | 1.054 | 78% |
| Gateways discard duplicates | 1.094, with another fault seed | 90% |
| And the backlog counts | 1.000, with that seed | 94% |

With only the discarding, two runs at `--scale 0.15` on 8 idle cores gave 1.025 and 1.075, at 93.7% and 93.3%.

## Short rounds

The 106 of the first 2,000 shapes that stay below 80% (130 before) are of four kinds. The bound knows every rate, speed and
cut in advance. It was not changed.

| Kind | Shapes | Worst | Loss | What the bound ignores |
|---|---|---|---|---|
| Units under 1 s, bound under 15 s | 63 | 27% | 0.6 s in the median, at most 3.6 s | A link's rate is known only after it has had a queue. In seed 730 the bound is 36 ms, and one result of 1.6 MB takes 50 s on the slowest supported link. Part of the loss is the 600 ms that a copy must gain |
| A site is cut for 1.6 s or more | 22 | 8% | 4.9 s in the median, at most 10.6 s | A cut of a site with many units must last 10 s, or short cuts would cost over 1% of the executions. In seed 810 the bound is 0.37 s |
| At most four units per worker | 17 | 58% | Up to 0.7 of the bound | A site's speed is known only after a unit has ended there |
| Others | 4 | 72% | | One is a cut of 107 days against a `site_autonomy` of 12 hours. Three have skewed units |

These explain why 80% cannot hold for every shape. They do not show that the rule loses no more than it must.

On the 476 shapes of the first 2,000 that have several sites and a bound under 15 s, each change by itself:

| Change | Mean | Below 80% | Kept |
|---|---|---|---|
| None | 87.1% | 111 | |
| Windows shrink before the end of a round | 88.8% | 89 | Yes, at remote sites. At the master's, it cost 2 s runs of 20 KB results up to 37% of their rate, on noisy machines |
| An unmeasured path is twice as fast as it has shown | 88.9% | 91 | No: large inputs never tried such a path, and 7 shapes of 15 to 200 s fell below 60%, against 1 |
| The same, with at most 600 ms for one transfer | 88.2% | 93 to 97 | No: 12 fewer shapes on top of the shrinking windows, for two more special cases |
| A copy must gain 180 ms instead of 600 ms | | 87 | No: load alone would cause copies |
| A silent site's units are copied at once, however many | | 110 | No: a short cut would cost over 1% of the executions |

On real processes, the shrinking windows changed little: the median of 30 shapes went from 96.4% to 95.8%, and the worst from
56% to 62%, in one run each.

## Size

The 1,825 lines of release 0.1.0 are `lease_scheduler`, `lease_balancer`, `throughput_model`, `host_quarantine`,
`site_dispatcher`, `site_state` and `worker_pool`. Their successors are `master/leases/`, `site_dispatcher`, `site_state`,
`worker_pool`, `master_session`, `transfer_model`, `scheduler_timings` and `unit_table`, with about 3,030 lines. The named
constants fell from 39 to 19, plus the 9 timings.

The two do not cover the same work. Blame and quarantine are roughly 560 lines (75 before), and 120 serve generations,
spooled inputs and the status. Placement, copies and reports alone are still about 2,350, so the goal of a shorter scheduler
is missed. Disabling each of about 90 rules showed five that no scenario needed. One was redundant and is gone; four cost
time in the sweep or by construction, and got scenarios.

## Large inputs

With 10 MB inputs at one site, a third of the processor time went to clearing new pages. Reusing buffers, and eight
requests for each sync instead of two, cut the system time for 2 GB from 10-12 s to 5-7 s. Inputs still take 1.8 to 2.1
times as long as results on a loaded machine: all pass through the dispatcher's one thread, while results use every gateway.

## A link that becomes slow in a job's first second

History seed 520 failed in 2 of 83 runs, both on two cores: its link was slowed when the site had saved 4 results, and 61
results behind it were computed again (1,263 executions, limit 1,239). A path gets time to recover only once it has been
prompt. Granting that from the first contact fails `CopyTest.TricklingLinkIsBypassed`, since a link that is slow from the
start looks the same. Granting it after the first saved result changed nothing in 18 modelled variants of the case, and put
4 more of the sweep's 2,000 shapes below 80%. Neither was adopted.

## A bounded stall

The wait that doubled with each remaining unit was 60 days for 20 bad rows. Now that side effects are observed, the two
cases separate: a canary that fails shows an outage, which waits for `stall_timeout` and fails nothing, and a job without
a canary waits 10 s plus its round's age. The run's age would make each bad last unit of a calibration cost 10 minutes.

The names changed too: a control unit is a canary, a probe a health check, a suspect worker one with an open circuit
breaker, and evidence is confirmation. The goal of 200 fewer lines was missed; the code is about as long as before.

| Simplification | Result |
|---|---|
| One switch for the job, which stays off until the next success, in place of counts of trusted workers for each site | Kept |
| No ranking of sites for a last attempt | 2 of 3 good units failed with two broken sites. Two ranks are enough, in place of three |
| Only canaries that a site has run itself | Not built: a resume during an outage would fail its last units |
| Only canaries from the master | Not built: it cannot make an earlier round's inputs, so an outage at a round's start would fail the round |
| Count every failure, and refund after a failed canary | Not built: `max_attempts = 1` still needs the same worker's success |

Of 10,000 seeds of the test with random faults, two failed a good unit. In one, an outage took a unit's last but one loss,
so a failed health check now withdraws a loss. The other is the flaw noted above, a worker that idles until the outage is
over; its success now confirms less too. None of 20,000 seeds fails.

## Computing ahead

The window of results was two response times, so a link at 5% of its rate, or a log that stalled, idled a site that a cut
would not have. It is now also what the link carries in half the time to the round's end. On real processes, 100 workers
started 998 and 994 of 1,000 possible units in 20 s of those faults. The price is a backlog in the spools of a site whose
link is always its limit. On 600 shapes, this and the predictor together left the median at 99.9%, and the 10th
percentile went from 86.6% to 86.4%.

The two tests that had bounded a backlog by a constant now bound it at every instant, by that constant plus what the link carries in
half of the time that is really left. The first also keeps its constant alone, with a `site_autonomy` of 8 s.

## The last loss

Of 15,000 seeds of the test with random faults, one failed a good unit: the end of an outage confirmed its last loss but one, and a
broken worker then killed it. Confirming every last loss costs a unit that is always killed one more canary. It is confirmed only if
that worker's previous execution has failed too, which costs nothing.
