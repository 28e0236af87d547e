# Memory of the master and the workers

## Problem

The master had 77 MB in `ingest-100mb` (goal 64) and 110 MB in the full `lab` run (goal 96). A worker had 8.2 MB there
(goal 8). Each process has 5 MB of program and library pages.

## Causes

| Cause | Evidence | Fix | Result |
|---|---|---|---|
| The credit limit counted the bytes up to the log's commit. The master kept each batch longer, until the commit file was synced, and that sync waits behind the next group's writes. | 75 to 78 MB, but 44 to 54 when nothing was written | A batch's payload is kept only for `handle_result`, and never a fragment's. Kept payloads count toward the limit. | 51 to 54 MB on a loaded machine; 59 MB on the idle one, with 8 MB more of write buffers |
| Each follower that is served from the disk could have a window of 24 MiB queued, in buffers of its own. After a takeover, a replica and a spare are served at once. | In `lab --scale 0.05`, the masters before the takeover had 22 and 27 MB, and those after it 49 and 52 | At most two reads of 4 MiB are in flight for a follower. | With the first fix, 47, 58 and 60 MB in `lab --scale 0.15`, where no disk is full |
| A worker behind a slow link kept its buffer of 1.5 MiB full of batches that the gateway had spooled. | Its heap grew for the first minute, to 1.7 MB | It keeps half of that. | 7.3 MB in `lab --scale 0.15`, against 8.0 with the whole buffer; 1.000 executions per unit in both |

The 110 MB were not reproduced. In that run the disk was full twice while a spare was being filled, so the limit on
uncommitted bytes and the followers' windows were probably all in use.

Halving the limit on uncommitted bytes gave 51 MB too, but lost about 4% of the ingest rate, and left the kept batches unbounded.

## Predictions

With [predicted durations](duration-prediction.md), the master of the lab's run had 228 MB. Its sites lease all 2 million units at
once, and it kept their features as floats, to predict them again after each fit. The search for the longest unit had 8 bytes for each
prediction, up to twice over, in vectors that double.

| Option | Verdict |
|---|---|
| Keep no features, and make the inputs again for each fit | Not built. `make_input` may take milliseconds. |
| 16-bit floats | Not built. They only halve it, and cannot tell the years 2020 and 2021 apart. |
| One byte between the extremes of each 256 units | Chosen. The steps are ratios if the feature is positive, so six decades are within 3%. A duration class is 9% wide. The latest 16,384 units stay exact, and so does a small job. |
| The search lists pages of 512 units, and scans their bytes | Chosen too: 2 bytes for a unit. |

With 2 million leased units of the lab's workload and 120 workers, the master's peak after 50 s fell from 189 to 71 MB, and that of the
dispatcher of its site from 235 to 203 MB. Its processor time was 10.9 s and 11.2 s (one run each, on a loaded machine).
