# How many units a site and a worker hold

The rules for sites and stragglers below were later replaced (scheduling-rule.md).

## Problem

A site must hold enough to compute through an hour's cut, and yet all sites must finish together, although their speeds
are unknown at the start and one may be limited by its link.

## Sites

Leasing by the rate that the master observes is safe, but needs several wide-area round trips to ramp up, and confuses a
starved site with a slow one. So the dispatcher reports what it *could* do (workers over unit time, or the link's rate
when it has a backlog), the master leases generously, and errors are undone by recalling unstarted units. A computed unit
cannot be recalled, so the dispatcher also stops starting units while its backlog could not drain before the job ends.

In the simulator, without faults (640 workers, the lab's links): 96.9% of the compute limit for 20,000 units of 2 s, and
97.1% of the link limit for a link-bound job of 25 s.

Two mistakes:

- **The first site heard took 80% of the job.** With 5 ms units, the master's site held 1,375,670 of 1,920,000 units
  after 6 s and the largest site 152,534, which was 3 s of autonomy. Recalls came only when a site was about to starve.
  Now leases reach at most 30 times the master's uptime ahead, and a site that is a quarter short triggers a recall.
- **Memory followed the unit count.** A limit of 128 MiB of 8-byte inputs let a gateway reach 767 MB on 200 million
  empty units: freed blocks were pruned once a second, at 13 million units a second. With 96 MiB at 16 bytes or more per
  unit, and pruning four times a second, it peaks at 92 MB.

## Workers

640 workers with 5 ms units on one 8-core machine, where context switches are the limit. Share of the compute limit, one
run each:

| Change | Share | Gateway CPU per unit |
|---|---|---|
| Batches of 40 ms | 43% | 23 us |
| Batches of 100 ms, and small acknowledgements combined every 500 ms | 66% | 12 us |
| The compute thread no longer wakes the progress thread for a write that it makes itself; tick 250 ms | 80% | 13 us |

The changes within a row were not measured apart. The second step came from `strace -c`, which showed as many eventfd
writes as sends.

A worker's result buffer was 3 MiB, which took the process to 9.6 MB. At 1.5 MiB it is 7.6 MB. With 100 MB results that
buffer was the window over the master's sync: an eighth of the result raised steady ingest from 1.36 to 1.73 GB/s.

## Stragglers

With 1% of the units 30 times the median and a site twice as slow, the steady rate is 100% of the limit and the loss is
all tail: a 12 s unit that starts last. Nothing predicts which unit that is. Duplicating it at the fastest site bounds
the tail by the detection time plus 6 s. Detection at five times the site's mean gave a tail of 10.7 s; it is now three
times, which duplicates more ordinary units in the last wave, on idle workers only.

## The compression level

The first controller stepped down whenever the link's queue had been empty for 30 ms. That is wrong below the predictor,
where the ratio halves: an encoder that fills 70% of the link still carries a third more than the next level would. The
controller now compares the link's utilization with each step's break-even point. In its model, raising the level whenever
the link had a queue cost 35% on a fast link, because each trial starves the link for 100 ms; failed raises now back off.
