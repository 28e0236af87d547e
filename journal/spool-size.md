# A spool that lasts for `site_autonomy`

## Problem

In release 0.4.0 a cut-off site stopped when a gateway held 16 GiB of uncompressed results, or 500,000 batches, whatever its disk had left. At the lab's
site that is 11 minutes of 10 MB results, or 46 minutes at 360 results a second. After `site_autonomy`, the other sites recomputed its units first, although its spools had their results.

## Space

The default `spool_size` is now the disk: 80% of the free space. Each write's batches are compressed together, by a new encoder, so that
a damaged or deleted entry affects no other. Bytes on disk per flood result of 20 kB, in one run each of `benchmarks/site_autonomy.py`, where a write has only a few results:

| Level | Bytes | Ratio |
|---|---|---|
| `kZstd` | 10,740 | 1.9 |
| **`kDelta`** | 9,841 | 2.0 |
| `kFastPrediction` | 7,772 | 2.6 |

A link reaches 5.1 with a long history, which entries that stand alone cannot have. Prediction is the slower method, and the one storage thread also syncs what
workers wait for, so it was not chosen; its speed here was not measured.

## Batches

Each batch had an entry in four maps. Raising the limit would have needed gigabytes for a day. Now the spool indexes writes, of which there are five a second, and the relay pages
out batches beyond 100,000: their ids and units stay in range sets, and their summaries are read again 4,096 at a time. The dispatcher subtracted each
gateway's units from its leases several times a second. Those sets alternate between the gateways, and so have millions of ranges; it now keeps their union, which has few.

In one run, 1,200 workers behind a cut gave one gateway about 590,000 batches of one result each, at 3,400 a second. Its peak memory was 68 MB. All were saved within 10 s
of the link's return, and none ran twice.

## Expired leases

They return to the unleased units only when none is left or a site lacks work, in steps of a sixteenth, from their end.
