# Ensemble summaries

## Problem

Quantiles of each cell over 20 GB of grids, in under 1 GB of memory, with a rank error of at most 0.1%. Results arrive
by member, and a quantile needs them by cell.

## Options

These were estimated, and only the last was built.

| Option | Cost |
|---|---|
| A sketch for each cell | About 24 KB per cell for 0.1%, so 1 GB holds a grid of 200 x 200. Larger grids need a pass over the log for each such part. |
| Exact, a part of the grid at a time | One pass for each 0.8 GB of results: quadratic. |
| The same, reading only that part of each result | 2 million members leave 350 bytes per read. |
| Transpose blocks of members into temporary files | Chosen: exact, and linear for any shape. It needs as much disk as the field, and only for quantiles. |

## Selection

Ranks are found with histograms of the floats' ordered bits, and only the bins that hold one are gathered. The same loop
works on a file, so even one cell's values need not fit in memory.

For 5 GB (12,500 grids of 316 x 316, half of the cells dry) on a loaded machine:

| Version | CPU |
|---|---|
| First | 39 s |
| Freed buffers retained; a bin of its own for the minimum; bins computed in vectorized groups; two counters per bin | 27 s |
| Temporary files closed by the threads, and on disk instead of tmpfs | 17 to 19 s |

The changes within a row were not measured apart. In the first profile, page faults of the read buffers and the
dependency between equal values in the histogram were the largest parts.
