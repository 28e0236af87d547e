# Bytes that are not arrays of numbers

**Problem.** The file transforms were measured on files that consist of long series and grids. On 20 new kinds of file
(`generate_reports.py`) the codec's own output was 0.91x the better of xz and zstd -19, and 0.32x on a grid of five classes.
Everything without numbers went to zstd, and everything that looked like numbers became an array, however badly that
suited it: SWMM's input file, with about ten changing fields, took 144 bytes against xz's 86.

All sizes are the codec's own bytes per member, over 100 members from a cold start, with a frame of about 14 bytes. The
peer codes all members as one stream without frames. Speeds were taken at a load of 50 to 100 on 32 cores.

## What each change gains

| File | Peer | Before | Context mixing for the remainder | Choice of split or bytes | Similar grids as contexts | Now |
|---|---|---|---|---|---|---|
| A log with times | 4,027 | 3,779 | 1,981 | | | 1,983 |
| Prose | 504 | 622 | 466 | | | 460 |
| SWMM's report | 660 | 536 | 427 | | | 427 |
| MODFLOW's listing | 9,002 | 6,269 | 5,433 | | | 5,433 |
| SWMM's input | 86 | 144 | 142 | 65 | | 65 |
| Classes as bytes | 732 | 2,305 | 2,305 | 736 | 622 | 600 |
| Classes as text | 911 | 2,559 | 2,560 | 814 | 668 | 611 |
| Classes as int32 | 1,059 | 1,435 | 1,435 | 1,064 | 856 | 632 |

The last column has two more steps. A bit that has almost never varied skips the mixer: 2 to 4%, and 1.6 times the speed on
bytes. Delimiters and the top bytes of integers cost one flag, and match lengths count cells: 657 to 611, and 837 to 632.

Fifteen further kinds (masks, HTML, JSON lines, YAML, pickle, packed records, base64, LZW, npz and others) were then
generated as a check: 1.07x the peer before, and 1.33x after. The worst was a pickle at 0.76x, because every binary string got the
contexts of a grid. With contexts of their own for strings with more than 64 distinct bytes, the mean is 1.36x and the
worst 0.99x (base64 of floats, LZW, and a list of points). The files that remain clearly worse take under 130 bytes per
member, of which the frame is a large part.

## The model

A byte costs about 0.7 microseconds, half of it in cache misses. Most bytes of a model's files repeat the last member, so
the model records for each byte of its window whether it, or a byte from which it was recently copied, was mispredicted.
A span without such bytes costs one flag.

| Tried | Result |
|---|---|
| A table in which a new context always replaces the old one | Prose 514, no better than xz. With two candidates per cache line, twice the size and other contexts: 464. |
| Integer weights chosen by each counter's count, with lookup tables | No faster than 8 floats in a vector, which need no tables |
| Huge pages for the tables | No faster, and short streams ran at a third of the speed |
| Replacing the aligned match by a hashed one that is 8, 16, 30 or 60 bytes longer | SWMM's report as bytes: 521, 488, 466; after other changes 449 at 30 and 420 at 60. Grids lose above 44. |
| Forgetting a misprediction after 4 members, not 7 | 3% worse |
| A window of 512 KiB, not 2 MiB | 7% worse, 20% on classes |
| Only the nearest two earlier grids as contexts | 2 to 8%. The sum of the nearest eight at a cell, with its error at the adjacent cells, gains 13% more: a class is a threshold of a smooth field. |

The first version gave random bytes to the model too, and a 12 MB input then crossed a fast link at 2 MB/s. Noise now goes to
zstd, as do strings above 256 KiB unless the link is full and the encoder idle.

At first the model belonged to the level that also has the usual array predictor. With members that only copy a file, 1,800
class grids then took 7.7 s and not 5.0, and three times the bytes: the control added lanes, each with a cold model, and then
fell through several levels. Mixing is now a level of its own, which ends as soon as 256 KiB of results wait.

That costs ratio in `python3 -m benchmarks.compression`, whose members arrive at over 200 per second: the classes as text got 0.95x
the peer in one run and 0.52x in the next, although the codec by itself has 1.49x. A faster model for grids would close that.

Mixing also ended on a full link, whenever it could not fill that link itself, although it has a third of the bytes. The control now measures
both levels, and keeps mixing while its input rate exceeds the link's capacity times the lower level's ratio. 1,500 class grids at 1 Mb/s, in twelve
pairs side by side at a load of 40 to 75: 1,970 bytes each before (1,530 to 2,730), and 1,420 after (930 to 1,970); nine pairs gained. Two pairs at 2 Mb/s were equal.
A model in which a change of level costs nothing says the opposite, 17% less throughput, since alternating uses both the processor and the link. The
real codec does not reach its ratio in short turns. Mixing on several lanes was not tried.

The "100 bytes per member" of small files are mostly no cost per member. Two members take 25.0 kB, for the TLS handshakes of four sessions; 300 take 35 kB, 3,300 take 89 kB and
10,000 take 225 kB. So a member costs 20 bytes, of which 8 are the checksum from worker to log, and nothing was changed.

## Split or bytes

The choice matters by a factor of up to 3 in either direction.

1. Coding slices of a few members both ways chose bytes for Raven's rainfall and MODFLOW's recharge, and lost 13% and 63%.
   Slices break the columns and the history of the split, and hardly harm the byte model.
2. Comparing the slices as bytes with the real cost of the split chose bytes for a NetCDF file whose slices fell on
   its constant variables, and lost 44% until the next decision.
3. Now the costs are relative to the bytes that differ from the ones 8 before, large files need a wide margin, and the split returns as
   soon as the bytes have cost three members more than it did.
