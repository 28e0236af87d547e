# Sums that do not depend on the order

## Problem

A summary's bits must not depend on the order of its members, on their sites, or on which partials a fault has discarded. Sums of doubles
depend on all three. The standard deviation must be within 1e-9 of the largest magnitude, so the sum of squares needs about 60 bits. Weights
make each term a product of up to three doubles. The goal was 500 MB/s per core for six statistics and four thresholds.

## Options

`fold_benchmark` adds 64 grids of a million floats, and their squares, in tiles of 1,024 cells. It was built with `-O3` for SSE2. The rates are MB of
input per second of processor time, three runs each. The machine was an AMD EPYC with 32 processors and a load average of 60 to 80, so they are noisy.

| Design | Partly dry | All wet | Cost |
|---|---|---|---|
| Doubles | 3,071-3,917 | 4,516-5,026 | The bits depend on the order. A fixed order would make every site wait for the slowest member. |
| Integers of a declared precision | 2,917-3,856 | 4,147-4,690 | Every user must declare a precision, and a range must be refused. One word is too narrow with weights. |
| A long accumulator for each cell | 429-447 | 566-572 | 232 bytes per cell for float32 alone; doubles would need about 1,600. Its additions are scattered, and do not vectorize. |
| Planes of 40-bit digits, only those that a tile needs | 1,314-1,390 | 1,373-1,436 | Chosen. It is exact, needs no declaration, and vectorizes. |

Not built: keeping only the three leading digits of each cell, as reproducible BLAS does. That bounds a partial's size, but each cell then needs its own scale,
and integers up to 2^53 that cancel are no longer obviously exact. Exact sums also give a simple test: a partial has one normal form, so equal sets must have equal bytes.

The price is size. The low bits of an exact sum of squares do not compress.

## Whole folds

The same grids, including the encoding of the partial:

| Definition | Partly dry | All wet | Partial, bytes per cell |
|---|---|---|---|
| Six statistics, four thresholds | 408-427 | 381-447 | 18.0 and 17.4 |
| The same, with weights of 53 bits | 90-198 | 144-161 | 47.0 and 35.4 |
| Four thresholds | 1,568-1,600 | 1,117-1,207 | 1.1 and 0.1 |
| `largest = [10]` | 383-435 | 261-307 | 25.9 and 28.8 |
| A return period of 100 at 0.01 | 222-320 | 229-289 | 4.3 and 5.0 |
| Quantiles at 0.01 | 142-155 | 46-69 | 13.8 and 33.1 |

So the goal is not met yet. The fold makes about a dozen passes over a tile, two lanes wide; wider vectors and fused passes have not been tried.

The maps of three random ensembles had the same checksum on x86-64 and, under qemu, on aarch64 and on 32-bit big-endian PowerPC.

Eight members of 200 million cells were folded in 113 MB of memory. Their partial had 2.2 GB, which is more than the result of one unit may have.

## What went wrong

- A stored definition came back with all six statistics, because deserialization inserts into a member's default set. The maps that were asked for were right, so only a test that counted the maps found it.
- `long double` made the exact weighted quantiles depend on the ABI near a tie. They now use double-double sums.
