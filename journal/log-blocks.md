# Compressed blocks in the result log

## Problem

The log stored each batch as the worker had sent it, under one checksum. So grids took their full size on three disks, and one cell of
all members read every byte: 8 s for 2 GB, against 0.01 s for netCDF4. Each start also read the whole log again, and the run could not end before that.

## Where to compress

The master and `mc_read_result` are in the user's program, which links no zstd. So every option needs a decoder of our own.

| Option | Outcome |
|---|---|
| In the workers, which have the most cores | Rejected on paper. A gateway compresses by type across members, so it would decode each batch first, and the master needs the values for its checks. |
| In the gateways of the master's site | Rejected on paper. The master would decode for `handle_result`, duplicates and checks, and the protocol would change. |
| On up to six threads of the master, before its event loop sees the batch | Chosen. The event loop has both forms, and only the append differs. Replicas get a third of the bytes. |

## The codec

Blocks of 8 KiB are independent, so there is no row above and no earlier member to predict from. One core, `-O3`, 20 MB of depths above a fractal
terrain, half dry. Sizes include the 12 bytes of each block's entry.

| Values | Ratio | Encodes, MB/s | Decodes, MB/s | `zstd -1` of the whole grid |
|---|---|---|---|---|
| `float`; also with -9999, or at an odd offset | 3.15 | 1,040 | 3,060 | 2.5 |
| Big-endian `float` | 3.15 | 830 | 2,320 | |
| `float` with three decimals | 9.0 | 670 | 2,020 | 2.7 |
| `double`; from `float`; with a precision of 0.01 | 2.7; 6.1; 17.7 | 1,330; 2,020; 1,010 | 3,730; 6,190; 2,720 | |
| Millimetres as `int16` | 4.6 | 710 | 2,670 | |
| Uniform random `float` | 1.18 | 900 | 2,140 | |
| Random bytes | 1.00 | 4,920 | | |

Half of the first ratio comes from the dry cells: a grid that is wet everywhere would get about 1.6. Text and deflated files gain little or nothing.
The master decodes each block again before it logs it, which adds a third to the encoder's time. The log is the only copy, so that stays.

## Reading

A record's head has the checksum of each block, and the record's header has that of the head, so the chain still covers every byte. A cell
costs one block, and two heads of 1.5 kB for a result in fragments. Fragments are almost always in order, so the reader tries that position first.
Results under 8 KiB share blocks, and their batch is read whole. A field inside an array of records, and a column of a grid, touch every block
that they cross. Results that have a field with `store=` are still read whole.

An export now reads and decodes in its conversion threads, into reused buffers. Before, one thread read, checked and copied every result.

## A start

| Option | Outcome |
|---|---|
| Log the position up to which records were checked | Rejected. It is true for one disk only, and a copied, truncated or edited log would end with status 0. |
| Note for each complete segment what was checked, with the file's inode, size and times | Chosen. Any write, restore or copy voids the note. |

Bits that a disk changes silently after their check are no longer found by each start. They were never found between that check and the end of
the run. A read or `metacomm verify` finds them and removes the note, so the next run repairs them.

## Figures

`python3 -m benchmarks.log`, 1 GB, 32 idle cores, warm cache; medians of three alternating runs. [performance.md](../docs/performance.md) has the ranges.

| | Release 0.4.0 | Now | Goal |
|---|---|---|---|
| Log of grids | 984 MB | 338 MB, 2.9 times less | 3 times |
| One cell of 49 grids | 1.31 s, 1,080 MB | 0.015 s, 0.32 MB | A block per member: met |
| One scalar of 50,000 results of 20 kB | 0.44 s, 1,000 MB | 0.12 s, 143 MB | The same: met |
| The run of grids; of 20 kB of noise | 0.96 s; 1.42 s | 1.17 s; 1.92 s | No slower: missed |
| NetCDF export of grids, as a multiple of `dd` without a sync | 4.5 | 2.1 | 1.5: missed |
| `extract` | 2.6 | 1.9 | 1.5: missed |

The causes of the misses were not profiled. From reading:

- Ingest at 1 GB/s gains two thread hand-overs for each batch, and 1.3 processor seconds for each GB. The 20 kB of noise save only 23% for that.
  Next: hand over several batches at once, and store blocks as they are while the threads are behind.
- The export's one writer needs the time of the copy, and each conversion thread still fills a fresh slab.
- `extract` decodes and writes on one thread. It could use the export's pipeline.

A log of 1 GB has one segment, so this run does not show the cheaper start. `LogScrubberTest` counts its bytes: under two of more than ten segments.
