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

The changes were timed together, not one by one. [performance.md](../docs/performance.md#against-earlier-releases) has the medians.

## Runs

In this order on 32 virtual cores. The wait is the time for which the host withheld them during the round, which also ran MPI.

| Build | Wait (s) | `dispatch`, million/s | Its processor time (s) | `tiny`, processor time (s) | Ingest (MB/s) | The disk (MB/s) |
|---|---|---|---|---|---|---|
| 0.2.0 | 100 | 25.5 | 25.9 | 197 | 1,182 | 1,597 |
| Now | 0.3 | 40.2 | 21.5 | 110 | 1,772 | 2,734 |
| 0.2.0 | 42 | 30.2 | 23.3 | 151 | 1,699 | 2,566 |
| Now | 296 | 15.3 | 24.6 | 271 | 734 | 2,198 |
| 0.2.0 | 137 | 23.2 | 24.8 | 165 | 1,607 | 2,419 |
| Now | 24 | 39.8 | 21.1 | 188 | 1,127 | 1,951 |

The rate of `dispatch` follows the wait, so its 1.56x overstates the gain. Ingest had 0.70x in these runs, and
1.01x in three later pairs with a wait under 0.4 s.

## What remains

Less processor time than 0.1.0 is still missed. These shares of `tiny` were left, because removing them changes behaviour:

| Cost | Share | Why it stays |
|---|---|---|
| The gateways' byte model | Up to 2.3% | It saves link bytes |
| The seccomp filter and the observer's process | 1.6% | They find the files that a unit reads |
| `dl_iterate_phdr` after each unit of 1 ms or more | 1.0% | A result must not be saved before a newly loaded library is admitted |
