# Checking that contexts agree

## Problem

Nothing compared a job's sites. With status 0, a single-precision build at one site made half the results 9% too high, and
an old data file or a missing variable made half of them wrong. Digests cannot decide it: every site of the lab has
another executable.

## The rule

The starting rule came from four flood models: a field differs if it is off by over 1e-3, and by over 3 times the effect of
scaling the inputs by 1 + 1e-6. Its constants had been chosen on the units that tested them, so it was tried again with
new models, terrain and parameters.

| Model | Case | Output |
|---|---|---|
| SWMM 5.2.4 | 14 conduits, dynamic wave | 4 series and 3 scalars |
| Raven 4.15 | Its Salmon River HMETS case, 1,100 days | The hydrograph, its peak, and 18 series of the water balance |
| LISFLOOD-FP 5.9 | 36 x 36 cells, acceleration solver | 4 maps and 11 series |
| SFINCS | 40 x 40 cells, rough terrain | 3 maps, a gauge and a count |
| SFINCS, unstable | Smooth terrain, roughness 0.01 to 0.03, up to 200 m3/s | The same. Rounding alone changes its depths by up to 20%. |

GCC 12 built each for x86-64, aarch64 and ppc32 with `-O2` (`-O3` for LISFLOOD-FP) and no other floating-point option, so
the last two contract to FMA. They ran under qemu-user. x86-64 is the reference. The error is a roughness, or Raven's runoff
coefficient, that is 10% too high. Each unit was judged twice by `Reproduction`: with its arrays, and with one scalar for
each field, as in a table run that keeps only peaks and totals. Pairs below are arrays / scalars.

| Rule | Units | Correct builds refused | Errors refused |
|---|---|---|---|
| 1e-3 alone | The first four models, set A (160 units, 320 other builds) | 160 / 158 | |
| The starting rule | The same | 2 / 30 | 160 / 158 |
| And rounding noise is ignored | The same | 0 / 0 | 160 / 158 |
| The starting rule | Set B (160 new units) | 0 / 42 | 160 / 159 |
| And rounding noise is ignored | The same | 0 / 0 | 160 / 159 |
| Either | Unstable SFINCS, set B (40 units, 80 builds) | 6 / 14 | 38 / 40 |
| And 30 times fails, 3 times warns (adopted) | The first four, sets A and B | 0 / 0 | 320 / 317 |
| The same | Unstable SFINCS, set B | 0 / 0 | 33 / 37 |
| The starting rule | Unstable SFINCS, set C (40 new units) | 8 / 12 | 35 / 40 |
| Adopted | The same | 2 / 4 | 30 / 35 |

The noise rule was chosen on set A, and the factor 30 on the unstable units of set B. The three errors that the first four
models leave unrefused give a warning: Raven prints six digits, so the scaling changed no field, and few fields depend on
that coefficient.

- **A mass balance error is the usual false refusal.** It is pure noise, and one of three noise values is over 3 times as far
  from the second as the third is in a fifth of all draws. A series averages that away, which is why the first study did not
  see it. Raven's channel storage is exactly 0 on x86-64 and 1e-15 with FMA.
- **A wrong guess:** dropping noise fields before asking whether the scaling had changed anything. LISFLOOD-FP prints three
  decimals, so only its mass error shows that the scaling arrived, and 21 of its 40 errors were then only reported.
- **One sample cannot bound an unstable model's noise.** On the unstable units of set B, 10 times refused 0 / 2 correct aarch64
  builds of 40, and 10 times the largest effect of any field 0 / 0, with 33 / 35 errors refused. That would let one noisy field
  hide an error in another. In set C, a count of wet cells moves by one or two with the build and not with the scaling. More
  scaled executions, or another unit, would do better, and were not tried. In such units the builds differ by as much as a
  10% error does, so no rule separates all of them.

## The mechanism

| Question | Chosen | Rejected |
|---|---|---|
| When does a new context start its work? | At once. Batches name their context, so its results are known exactly. | After the check: the first reference result takes one unit time, for which thousands of workers would idle. Tracking by site: it cannot tell added workers, or a resume, from the site's good results. |
| What crosses the link? | A sample of at most 16,384 values for each field | The whole result, up to 2 GiB, three times. A linear sketch: it cannot leave out missing values pairwise. |
| How does the task travel? | Beside admission, which every gateway relays | As a lease: the dispatcher knows no contexts, and the log would discard the result as a duplicate. |
| What if a retried site still differs? | Its new results are discarded. | Status 2 again: no number of retries would end the job. |
| Is `--recompute` unconditional? | Only outcomes of earlier revisions | Everything: a script with `recompute=True` would lose its work at each resume. |
| When does a Python script fork? | At the call | At the first result: the script may have changed its globals since. |

A worker restarts after a failed attempt. At first it drained, as on SIGTERM, and so waited for the log to acknowledge its
last results: 415 ms for each failure on a loaded machine, of which the new process took 27 ms. It now exits once small
results are sent.

In a table run of 250 LISFLOOD-FP members on all three architectures, the other two sites each computed one unit three
times, because of its mass error, and agreed. With a 10% error at one of them, the run ended with status 2.
A context that agrees costs one execution, and one with noisy fields three: at most 6 of the lab's 2 million for its two other
sites, or 0.0003%.

## Constants that hid a difference

An audit passed a site with a 10% error, because its grid had cells of -9999, and a resume with a 20% error, because its
output began with a date. Both dominate the L2 norm. Two rules were rejected without a trial. Comparing each number of a text
by itself refuses a slower site for its `elapsed 4 s`. Leaving out all equal elements makes one cell of rounding noise a
difference of 100%. Instead, a field is compared a second time without its integers. The real models above were measured
before this rule.

## A check that is interrupted

A run stopped during the check of a changed file, and the user restored that file. The next check agreed, and kept the
results of the other file.

| Option | Verdict |
|---|---|
| Keep those results, with a warning | Wrong numbers with status 0. |
| Every new master discards them | Failed. A replica's host has another `PATH`, so two takeovers replaced saved results with nothing edited. |
| Only a later launch discards them | Chosen. Within a launch the workers remain, so the check continues. A harmless change of a variable still costs those results. |
| Repeat one of those units in the new context | Not built. It would keep the harmless ones. |

## Report files

SWMM 5.2 was judged by its report file alone, on 80 units of a 14-conduit case with dynamic wave routing. Both builds are
GCC 12 for x86-64 with `-O2`, and the second has `-mfma`. The error is a roughness that is 10% too high.

| Inputs | Correct builds refused | Errors refused | Errors with only a warning of their size |
|---|---|---|---|
| Can be scaled | 0 | 48 | 21 |
| Cannot be scaled | 0 | 64 | 16 |

A report has few digits, so the scaling often changes nothing, and a difference below 3% is then only reported. The other
models above were not measured again after the majority rule was removed.

## Whole table runs (K54)

Each run has two sites and 8 members with new parameters, and saves the model's own output files: SWMM 5.2.4's report and
binary output for 14 conduits, or Raven's hydrographs and storages for 1,100 days of its Salmon River case. Both builds are
for x86-64 with `-O2`, and the second has `-mfma`. Each cell is of 30 runs.

| The second site has | SWMM: refused | Extra executions per run | Raven: refused | Extra executions per run |
|---|---|---|---|---|
| The other build | 0 | 1.0 | 0 | 1.9 |
| The same build, and another comment in a data file | 0 | 2.7 | 0 | 4.1 |
| The other build, and an error of 10% in a data file | 24 | 5.2 | 30 | 3.0 |

The first measurement refused 7 of SWMM's 60 correct sites, for a run time in its standard output; the table follows that fix.
Its extra executions include a check at each doubling of a site's results, which was later undone.
SFINCS and LISFLOOD-FP were not measured again, so the 2 to 4 refusals in 80 of an unstable model remain the best estimate.
