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

That missed the goal. The fold made about a dozen passes over a tile for each member, two lanes wide.

## Blocks of members

The kernels now keep a few cells in registers while they run through 64 members. A first pass finds the block's greatest and least magnitude and its significant bits. The digits that
the sums need follow from those, so each term costs three additions a digit, without a scaling or a test. Old and new ran alternately on an idle AMD EPYC, nine runs each:

| Definition | Before: dry, wet | Blocks, 16-byte vectors | Blocks, AVX2 | Bytes per cell: dry, wet |
|---|---|---|---|---|
| Six statistics, four thresholds | 397-446, 430-458 | 510-617, 627-732 | 651-721, 781-900 | 18.2, 14.9 |
| The same, with weights of 53 bits | 154-171, 152-188 | 191-216, 223-259 | 259-294, 352-421 | 44.9, 32.0 |
| Four thresholds | 1,418-1,539, 1,326-1,717 | 1,297-1,390, 1,412-1,845 | 1,490-1,631, 2,095-2,224 | 1.1, 0.0 |
| `largest = [10]` | 321-346, 286-327 | 294-349, 233-325 | 327-366, 305-325 | 24.0, 22.4 |

The goal is met without weights, and missed with them. Reading the members alone runs at 12 to 16 GB/s. The kernels need about 50 vector operations for four cells, or 130 with weights. At an
assumed four a cycle and 3 GHz, that gives a roofline of 3.8 and 1.5 GB/s, of which the fold reaches a fifth to a quarter. By a profile, converting the floats takes a fifth of the time, the extremes and thresholds a quarter, the sums a fifth, and
coding the partial a sixth. Tiles of 64 cells, whose block fits in the first-level cache, made the kernels only 10 to 25% faster, and the conversion and the coding slower. Not tried: extremes and thresholds
on floats, AVX-512, and fused multiply-add for the errors of weighted products.

The maps of three random ensembles had the same checksum on x86-64 and, under qemu, on aarch64 and on 32-bit big-endian PowerPC.

Eight members of 200 million cells were folded in 113 MB of memory. Their partial had 2.2 GB, which is more than the result of one unit may have; [it is now stored in segments](last-partial.md#200-million-cells).

## What went wrong

- A stored definition came back with all six statistics, because deserialization inserts into a member's default set. The maps that were asked for were right, so only a test that counted the maps found it.
- `long double` made the exact weighted quantiles depend on the ABI near a tie. They now use double-double sums.
