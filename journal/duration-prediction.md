# Predicting durations

docs/internals/scheduling.md has the rules, and docs/performance.md the current figures.

## Problem

Real members differ tenfold, and the scheduler knew only a mean. With 15 members per worker, id order reached 75% to 84% of
max(work / capacity, longest unit), and in rounds 65% to 76%. The sweep had hidden that, because it compared unequal units
with a schedule in id order. Any member beyond 1.33 means looked hung and was copied.

## Method

`skew_sweep` runs 192 or 200 workers at three sites in the scheduling model; the figures are medians of five seeds. ANUGA
and MODFLOW 6 are 2,000 measured members each, and the constants were chosen with them and with log-normal times. The third
set was measured afterwards and changed nothing: 600 solutions of Richards' equation with SciPy's BDF, with sigma 1.3 and a
longest member of 36 means.

## Each decision by itself

| Order: share of the limit in id order, and with predictions | ANUGA | MODFLOW 6 | Richards | Sigma 1, 90% explained | Nothing explained |
|---|---|---|---|---|---|
| 15 per worker | 83.8%, 98.5% | 75.5%, 96.0% | 76.7%, 95.9% | 67.5%, 97.9% | 70.8%, 70.8% |
| The same, half of the workers half as fast | 83.8%, 98.3% | 74.6%, 89.6% | 45.3%, 49.0% | 62.0%, 92.9% | 55.6%, 55.6% |
| 8 rounds of 5 per worker | 65.4%, 96.4% | 75.9%, 98.2% | 96.0%, 99.9% | 90.3%, 99.8% | 90.7%, 90.7% |
| The same, half as fast | 60.8%, 89.4% | 53.0%, 75.7% | 84.9%, 91.2% | 82.8%, 99.8% | 60.1%, 60.1% |

With 100 members on each of 4,000 workers and sigma 1, id order reached 74.5% and predictions 99.6%, in one seed;
96.9% if the inputs explain half of the variance.

| Rule, disabled alone | Regime | Without | With |
|---|---|---|---|
| Admission | ANUGA in allocations of 12 means | 93.7%, and 5.5% of the work repeated | 98.4%, and 0.1% |
| Copies: late only beyond the longest unit so far | ANUGA, one per worker | 21.7% repeated | 0.1% |
| | Nothing explained, 15 per worker | 10.6% repeated | 0.0% |
| Copies: a long unit at a slow site, at once | Sigma 1, a slow site | 67.2% | 92.9% |
| | ANUGA in rounds, a slow site | 85.6%, and 0.6% repeated | 89.4%, and 3.5% |
| A round waits for its preview | ANUGA in rounds | 93.8% | 96.4% |
| Long units avoid a slow site | ANUGA in rounds, a slow site | 89.0%, and 3.7% repeated | 89.4%, and 3.5% |

The copies from a slow site and the last rule have since been replaced; see [Slower sites](#slower-sites). The gains of the fourth
decision, when to request and release allocations, are in slurm-allocations.md.

## What did not work

- **A fixed threshold for using the predictor.** With 16 samples and three regressions, chance passed a 10% reduction of
  the error, and unpredictable units were reordered. The margin now shrinks with the square root of the samples.
- **Late means longer than any unit so far.** In a first wave the longest units end last, and the gaps between them are
  wide: one unit per worker still repeated 5% to 29% of the work. One more standard error, and no trust in predictions before two
  waves have ended, gave 0% to 2%. The worst seed still has 28%, for copies of the one longest unit.
- **A wider margin for the slow site,** which we took for the cause of the 67%. It changed nothing there, and cost rounds 5
  points. Only a copy helped, so the longest unit probably starts there before the predictions are good.
- **Copying that unit only for a gain of 1.5 against the other work** missed it again at a site three times as slow (66%
  against 87%). The factor is 1.2 against the other work, and 1.5 against its own copy.
- **Previews of inputs without numbers** were repeated at every plan. The directives that followed kept a declined recall from
  being sent again, and 1 of 600 random fault seeds never ended.

Sending the regression to the sites was not tried: a dispatcher would have to parse inputs that may be on its disk.

## Slower sites

With half of the workers half as fast, every tail was a unit at the slow site that took two to four times its prediction. That
site took long units like any other, unless their *median* prediction exceeded the rest of the round. Now it gets only the
shortest units, up to a multiple of its share of the work, so the same error costs a fraction of the time.

The first set of Richards' equation had not been kept. A new one, with sigma 0.9 and a longest member of 18.5 means, was used for
tuning. Means of seeds 0 to 7, with 15 members per worker: the share of the limit, and the repeated work where it is 1% or more.

| Rule | ANUGA | MODFLOW 6 | Richards | Sigma 1, 90% explained | 50% explained |
|---|---|---|---|---|---|
| Before | 98.1 | 85.7 | 67.0 | 80.1 | 71.7 |
| The shortest units, up to 1.1 times the share | 93.5 | 90.5 | 82.2 | 95.0 | 83.9 |
| 1.5 times | 96.5 | 93.0 | 83.4 | 97.4 | 87.2 |
| 1.7 times | 97.2 | 93.6 | 83.1 | 98.1 | 89.6 |
| 2 times | 98.4 | 93.2 | 78.7 | 98.3 | 88.3 |
| 1.5 times, or any unit of twice the due length | 97.8 | 95.2 | 77.4 | 91.5 | 86.7 |
| 1.7 times, with early copies by the likely duration | 97.4 | 93.6 | 83.3, 1.0 | 98.1 | 90.0 |
| The same, and a unit is expected to take four times its age | 96.9, 1.0 | 91.4, 2.7 | 87.0, 2.1 | 97.6, 2.2 | 91.1, 3.1 |
| 1.7 times, with no early copies at all (chosen) | 97.0 | 93.6 | 83.2 | 98.1 | 89.6 |

The early copies had been worth 25 points. With this placement they gain nothing, and are deleted. The boldest variant repeated
7% to 14% of the work in rounds. Medians of seeds from 100, before and after; the lake was first run here:

| | ANUGA | MODFLOW 6 | Richards | Lake |
|---|---|---|---|---|
| 15 per worker | 98.2, 97.2 | 80.4, 92.2 | 50.7, 86.0 | 93.4, 94.6 |
| Rounds | 90.5, 91.3 | 72.8, 84.1 | 96.9, 98.6 | 88.4, 90.2 |
| Work repeated in rounds | 3.4, 0.0 | 1.3, 0.1 | 3.0, 0.2 | 1.6, 0.1 |

## Copies in a first wave

With one member per worker at *equal* sites, the longest members were copied after 20 results, because the sites' factors differed
by chance. A copy from a really slow site is wasteful too, but there it halves the makespan.

| Rule | Equal sites: mean repeated work of 120 runs; runs above 2% | A slow site, ANUGA: share; repeated work |
|---|---|---|
| Before | 2.6% in 20 other runs | 92%; 37% |
| A copy must be 1.2 times as fast | 1.6%; 30 | 91%; 25% |
| And no site's longest unit so far is scaled below the job's (chosen) | 0.9%; 10 | 91%; 25% |
| The margin, and site factors with a prior deviation of 0.25 | 0.7%; 14 | 77%; 10% |
| Instead of the margin, copy only units that would end 20% after the round | 0.8% in those 20 runs | 74%; 6% |

The last two save work on workers that are idle, and billed, anyway, and cost a fifth of the time.

## Unpredictable long units at a slow site

`heavy-tail` had fallen from 92% in release 0.2.0 to 88%: its 1% of long units no longer looked late, so nothing copied those that
had started last at the slow site. There a copy pays even if the unit is merely long. Such an execution is now late beyond the square
of the likely ratio, which takes the benchmark's shape in the model from 89.6% to 93.4%, for 1.2% of repeated work. The ratio itself gained
2 to 8 points more on other shapes, but repeated 3% of the work with sigma 1. In a first wave the rule raised the worst repeated work at equal
sites from 5% to 21%, so it waits for two waves.

## What is left

A unit as long as the job that starts at a slow site in the first wave still doubles the makespan. In rounds with a slow site the
fast sites end with units of medium length. We guessed that shares count units instead of seconds, but forecasting each site with the
mean prediction of its own queue moved the shares by only -1.5 to +2.7 points, and was dropped. `preflight` learns nothing from members of minutes.

## A prefix

Sites took their advance in sixteenths of the whole, so with equal units each worked on a distant block. Making the sites
advance in step would let one that is limited by its storage hold back the others' autonomy. Instead a lease skips as many
ids as the other sites will run before it starts. Leases are made before speeds are known, so unequal sites still drift apart.

## Copies before prefetched units

With 200 units of 25 s after thousands of short ones, on 210 workers, copies sometimes took the workers that unstarted units
needed. A site reports a prefetched unit as started, and its worker returns it only after the copies have been planned. In 180
simulated variants (5,000 to 7,000 short units of 5 to 20 ms), these took two long unit times instead of one:

| Rule | Variants |
|---|---|
| No running unit is copied while the first idle site could take a queued one | 12 |
| The same for each idle site | 12 |
| Also while a reported execution has several units. That misses what a worker prefetches after the report. | 10 |
| Instead, no execution younger than 1.5 s is copied while a site has more assigned units than running ones (chosen) | 0 |
