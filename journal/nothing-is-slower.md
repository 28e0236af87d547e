# Why 0.5.0 was slower than 0.4.0

## Problem

At commit 5f4a5a6d, `ingest-20kb` had fallen from 1,532 to 931 MB/s, `ingest-100mb` from 1,315 to 1,135, and `dispatch` from 34.2 to 30.3 million units/s. The master had 87 MB for a goal of 67.
The first guess was the [log's codec](log-blocks.md).

## Profiles

`perf record -e cpu-clock` on a loaded machine; the master's processor time in ms, for 1.2 GB of random results of 20 kB:

| Threads | 0.4.0 | 111db164 |
|---|---|---|
| The event loop | 508 | 714 |
| The log's writer and the rest | 337 | 447 |
| Compression, half of it the search for a layout | | 678 |
| The [check of the log](final-scrub.md), which is new too | | 909 |

Two of the reported regressions were faults of the measurement:

- **"Twice the processor time" of the master and the gateways in `dispatch`.** The suite sampled them once a second, and the runs took 1.8 s and 2.0 s. The profile has 1,084 and 1,231 ms for the master, and 1,248 and 1,185 ms for the
  gateways. The suite now samples ten times a second.
- **13% more per unit of `main`.** The ranges overlapped. With 160 workers and 3,000 members, the profiles of all of metacomm's processes have 38.7 s in both versions, one run each.

## Options

Each was a switch in one build ([patch](../experiments/log_compression_variants.patch)), on 32 idle cores, in three alternating rounds without verification. The machine's speed drifted by a quarter between runs. All but 0.4.0 also try only every seventh
block after four that do not compress, and allocate the output in the event loop.

| Variant, 3.6 GB of 20 kB | Seconds to the last result | To the exit | The master's MB |
|---|---|---|---|
| Release 0.4.0, six runs | 3.0-3.4 | 3.1-3.5 | 49 |
| One batch for each of six threads in turn | 5.0-5.7 | 5.8-6.7 | 83-86 |
| The check reads with `O_DIRECT` | 4.6-5.1 | 6.0-8.1 | 89-91 |
| The check reads 1 MiB at a time, not 4 | 4.3-5.5 | 8.3-9.5 | 74-82 |
| No compression | 3.1-4.1 | 3.9-5.0 | 53-54 |
| *The check waits for the last result, and:* | | | |
| One batch for each thread in turn | 4.0-5.5 | 6.0-8.1 | 77-79 |
| The same, trying every block | 4.7-5.0 | 7.1-7.6 | 80-82 |
| One thread | 4.4-4.8 | 6.4-7.5 | 83-85 |
| 768 KiB for each thread in turn | 3.4-4.0 | 5.7-6.6 | 86 |
| Compression in the event loop | 3.6-3.8 | 6.1-6.3 | 86 |
| No compression | 2.4-3.2 | 4.8-5.7 | 53 |

`dispatch` took 1.6 to 2.1 s in 0.4.0, 2.5 to 2.9 s with a thread for each batch, 1.8 to 2.1 s with 768 KiB for each thread, and 1.7 to 1.8 s without compression.

So the codec was not the cause: skipping its search changed nothing. The time went into waking a thread for each batch of 256 KiB, and the memory into the second copy of each batch. Allocating that in the loop's malloc arena
helped only with results of 100 MB (88 to 70 MB), and was not kept.

## Decision

| Batch | Path |
|---|---|
| Its first four blocks and every 13th do not compress | The loop makes only the head. The log writes the payload from the receive buffer, as in 0.4.0, and the bytes on disk are unchanged. |
| At most 32 KiB | Compressed in the loop, in about the time of two wake-ups. This was not measured by itself. |
| Any other | A thread, which gets 768 KiB before the next one is woken |

A batch that compresses only between the sampled blocks is now stored as it is.

The check stays as it is. Deferring it improves the time to the last result, which the suite reports, but delays the exit, which the user waits for. Direct reads save a fifth of the master's processor time and no
elapsed time.

## Afterwards

Idle and verified, three alternating runs, each in its order. [performance.md](../docs/performance.md#against-earlier-releases) has the medians.

| | 0.4.0 | Now |
|---|---|---|
| `ingest-20kb`, MB/s | 1,159, 1,048, 1,151 | 895, 1,050, 1,104 |
| The master's processor time per unit, us | 16, 18, 17 | 35, 32, 30 |
| `ingest-100mb`, MB/s | 1,099, 1,012, 1,158 | 888, 1,320, 1,182 |
| `dispatch`, million units/s | 34.7, 29.1, 32.4 | 33.0, 36.4, 32.7 |
| The master's processor time per unit, ns | 53, 63, 56 | 61, 55, 61 |
| 3.6 GB of the workload `noisy`: seconds to the last result | 3.0, 3.2, 2.4 | 3.9, 3.2, 3.5 |
| The log; the master's memory; its processor time | 3,435 MiB; 48 MB; 3.1 s | 2,580 MiB; 89 MB; 13.4 s |
| 40,000 grids of the workload `depth`: seconds | 3.6, 3.6, 3.4 | 3.7, 3.7, 3.5 |
| The log; the master's memory | 764 MiB; 19 MB | 138 MiB; 26 MB |

### Whole jobs

Idle and verified, in two series of three alternating rounds. The first version and 0.4.0's `link-hydrograph32` ran under their own suites, because they refuse a setting of the current one.

| | b649c1b5 | d48af1e3, beside it | 0.4.0 | f21bd28a, beside it |
|---|---|---|---|---|
| `main`, s | 77.0, 76.3, 77.1 | 65.7, 65.8, 65.4 | 66.2, 66.2, 66.2 | 66.2, 65.7, 65.5 |
| Its processor time per unit, ms | | 7.1, 7.4, 7.0 | 6.8, 6.9, 7.3 | 7.3, 6.9, 7.1 |
| The machine's processor seconds, with verification | 138, 134, 149 | 168, 172, 164 | | |
| `link-hydrograph32 --scale 0.5`, remote results/s | 231, 228, 230 | 780, 773, 757 | 767, 755, 747, beside d48af1e3 | 747, 770, 749 |
| `tiny --scale 0.3`, s | 19.9, 19.8, 19.7 | 19.2, 19.3, 19.2 | 19.2, 19.2, 19.2 | 19.2, 19.2, 19.3 |
| The machine's processor seconds, with verification | 254, 248, 245 | 123, 104, 118 | | |

The first version's runs waited 47 to 105 processor seconds for the machine's host, and the others at most 13. `main` takes a fifth more processor time than it did then, mostly in the gateways.

## Against 0.5.0

Commit 1c769ffa on 32 idle cores, in two series of three alternating rounds, each version under its own suite and with the same seed. Every result was verified.

| | 0.5.0, 8092afc1 | 1c769ffa, beside it | b649c1b5 | 1c769ffa, beside it |
|---|---|---|---|---|
| `main`, % of the limit | 95.4, 94.8, 95.8 | 95.7, 95.2, 94.8 | 81.3, 81.1, 82.1 | 95.6, 95.6, 93.9 |
| Its worst re-issue, ms | 22, 25, 22 | 25, 27, 21 | 170, 9, 146 | 22, 25, 28 |
| Its processor time per unit, ms | 6.4, 7.2, 6.4 | 7.6, 7.6, 6.8 | | 6.5, 6.8, 10.3 |
| Of that the gateways' | 3.4, 3.8, 3.3 | 4.0, 4.0, 3.5 | 2.2, 2.3, 2.1 | 3.4, 3.6, 4.3 |
| `link-hydrograph32 --scale 0.5`, remote results/s | 762, 764, 766 | 756, 781, 781 | 231, 231, 222 | 782, 751, 780 |
| `tiny --scale 0.3`, % of the limit | 93.1, 94.1, 93.6 | 93.3, 93.3, 93.7 | 92.7, 93.2, 32.5 | 93.4, 93.8, 93.9 |
| Its processor time per unit, us | 60, 48, 59 | 62, 59, 55 | | 53, 53, 44 |
| Processor seconds that the round waited for the machine's host | 5, 1, 2 | 15, 1, 1 | 3, 1, 1,076 | 1, 1, 66 |

The last round of the second series was disturbed by that wait, which explains its 32.5% and probably its 10.3 ms. No share differs from 0.5.0's by more than the spread. `main` took 6 to 18% more processor
time than 0.5.0 in each of the three pairs, although the ranges overlap; that was not profiled. `dispatch` was not measured again, and its 30% more processor time than 0.4.0 is not addressed.

## What stands in the way

- **[The full-size run](where-the-time-goes.md)** reached 96.5% once and 91.1% once, when a site got no leases.
- **The check** is most of the master's remaining increase for random bytes, and the 1 to 1.5 s before the exit. It reads each byte back through the page cache, at 0.75 processor seconds per GB.
- **`noisy`** is the codec's worst case: 3 processor seconds per GB save a quarter. Batches that wait are in the loop's malloc arena, and their records in those of the threads, so the master keeps two peaks of up to 32 MB. One
  arena would join them, but the master is the user's process, whose own threads would then share one lock. So the goal is raised by that much.
- **The 0.13 us more per empty unit** are mostly in the workers, spread over `BeginAttempt`, the fences and the loop itself. That is 0.003% of a unit of 5 ms.
