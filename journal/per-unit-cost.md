# A worker's processor time per unit

## Problem

The observer, checkpoints and accounting added work to every attempt. `dispatch` took 1.27 times the processor time of release
0.2.0, and `tiny` 1.18 times.

## Profile

`perf record -e cpu-clock` shows two different costs. In `dispatch` the code is in the caches, and instructions and stalls count. In
`tiny` each unit sleeps, and the samples gather in the first function of each page of code, even one that only reads a flag.

| Change | Samples that it targets: `dispatch`, of 34,500; `tiny`, of 70,300 |
|---|---|
| An attempt without a report, an outside signal or retained inputs builds no `AttemptReport` | 1,135; 1,120 |
| Beginning an attempt does not read the host's deadline, which it never used | 426; 336 |
| The open batch extends a range of two integers, not a `RangeSet` | Part of 576; part of 1,025 |
| A result whose packed form equals its memory is appended without the conversion plan | Part of 445; part of 1,137 |
| `StartUnit` returns its unit without a copy on the stack, whose reload stalled | 64% of that function's 888 |
| The outcome is not moved; the per-unit functions have `gnu::hot`, which GNU ld puts together | Spread over many functions |

The changes were timed together, not one by one.

## Batches and wake-ups

That left `main` at 1.01 times and `tiny` at 1.23 times the processor time of 0.1.0. A batch costs about as much as 10 units, and
an idle wake-up more than a unit, so the next changes made both rarer. Variants of `main --scale 0.3` ran side by side on 32 shared
cores, with about 48,000 samples each.

| Change | Its own gain |
|---|---|
| A busy worker's batches grow from 100 ms to 400 ms of work | The gateways' time per unit of `tiny`: 19 us to 7 us |
| Small inputs get no context mixing | 3% to 4% of `tiny` |
| Rarer ticks in a worker | 2.9% of `main` |
| A control acknowledgement waits 15 ms for a reply to carry it | 1.5% |
| The gateways of a site share their changes every 10 ms, not 2 ms | 0.6% |
| Fewer TLS handshakes at the start; at a heal | 1.1%; 1.4% |
| The testbed's fault injector no longer parses the status 100 times a second | 2.9%, which no real job gains |

In all, a unit of `main` took 0.87x the processor time of release 0.1.0, and one of `tiny` 0.69x.

## What failed

- **Constant batches of 250 ms.** Copies of late units started too late in two scheduling tests.
- **Shrinking the batch whenever the worker is idle.** On a loaded host an assignment is often a few milliseconds late, so batches never grew.
- **Shrinking it only after a wait of 100 ms.** Two workers then shared rounds of eight units unevenly. It now also shrinks when the site has run out of units.
- **Releasing code pages with `madvise`.** It lowers the resident size, but the pages are shared, so the host gains nothing.

## What remains

A worker has more than 8 MB resident in `dispatch` and ingest, and starts in 10.9 ms, against 5.7 ms in 0.1.0. Both runs need its
direct connection to the gateways, which therefore stays.
