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
