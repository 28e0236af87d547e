# Compressing whole files

**Problem.** The predictor was tuned on typed arrays, but real models write text, deflated NetCDF and binary files with
headers. On the files of Raven, landlab, ANUGA and MODFLOW 6 the codec reached 0.88x the better of xz and long-window
zstd. Prototypes that knew each file's format reached about 1.9x with shared rainfall.

The ratios here are the codec's own on 300 members from a cold start, without the link's framing. A pair is shared
rainfall / each member's own. The held-out set (SWMM, and files written by pandas, netCDF4, GDAL and gzip) was generated
after the transforms were written, and no parameter was changed for it.

| File | Before | Best peer | Prototype | Now |
|---|---|---|---|---|
| Raven Hydrographs.csv | 7.8 / 4.9 | 12.4 / 7.2 | 46.0 / 15.3 | 46.0 / 15.2 |
| Raven WatershedStorage.csv | 3.46 | 4.73 / 4.20 | 20.7 | 23.5 / 11.8 |
| Raven Hydrographs.nc | 24.0 / 15.3 | 25.5 / 16.9 | 34.8 / 19.4 | 35.9 / 19.5 |
| Raven WatershedStorage.nc | 4.49 | 3.64 / 3.07 | 5.80 | 6.14 / 4.04 |
| ANUGA flood.sww | 2.31 / 2.24 | 2.93 / 2.42 | 5.82 / 4.19 | 5.52 / 4.03 |
| ANUGA deflated.nc | 1.24 / 1.21 | 1.25 / 1.22 | 2.71 / 2.15 | 2.51 / 2.03 |
| landlab depth.asc | 2.42 | 2.85 | 4.46 / 4.23 | 4.45 / 4.23 |
| landlab depth.nc | 1.63 | 1.63 | 2.48 / 2.17 | 2.46 / 2.16 |
| MODFLOW model.hds | 1.09 | 1.28 | 1.54 / 1.49 | 1.62 / 1.58 |

That is 1.9x and 1.6x the best peer. Five of the nine files are then at the cost of their values as typed arrays, most of
which is the noise in the low bits. One variable can then
only be predicted from another; see [below](#variables-that-depend-on-each-other).

## Text

The prototype reinterpreted int32 arrays as ordinals of `%g`. Instead, text becomes plain doubles, and the value mapping
gained a kind for a fixed number of significant digits. So typed outputs that were parsed from text gain too, and the
text layer needs only `from_chars` and `to_chars`, which are exact everywhere.

Whether lines are a table or a grid was first decided by the mean difference between the distance to the left and to the
value above. Two columns with equal values then made a table a grid, each number carried its own style, and the remainder
changed in every member: twice the size of zlib's output. Only the positive differences count now.

MODFLOW's recharge arrays are constant in blocks. One member in eight took 15 KB instead of 60 bytes, because the only
candidate for a match was the reference's value. A candidate that continues a run took the ratio from 141 to 2,569 on 24
members.

## Deflate

The prototype recompressed with zlib at each level until the bytes matched. That fails on GDAL's strips, which come from
libdeflate, and between sites whose zlib differs, as with zlib-ng. The codec therefore parses the stream itself and codes
each decision given its own search. Any stream is restored, a known compressor's costs little more than its block headers,
and no library is needed. The headers are sent raw; predicting them from the symbol counts would save perhaps 40 bytes
per block.

The shuffle was first detected by the bits in the differences of adjacent values. That chose 2-byte values for float32,
since on noisy data all sizes cost about the same: 1.18 on deflated.nc, worse than zstd. The entropies of the byte planes
separate the sizes clearly.

## Binary layouts

On flood.sww with shared rainfall, in the order tried:

| Variant | Ratio |
|---|---|
| Both byte orders as states of one search, and a new layout whenever much outside it changes | 3.48 |
| The same with a penalty for changing a run, and constant floats no longer taken for text | 3.04 |
| One byte order for the whole content; later searches only add arrays | 4.89 |
| Long runs cut at 8,192 values | 4.94 |
| Rows of up to 16,384 values are detected, and runs are cut at 64 rows, or at 4,096 values | 5.52 |

The last step costs 8% with each member's own rainfall (4.36 to 4.03), where local weights matter more than the previous
time step. Noisy floats read in the wrong byte order, one byte off, have differences of about the same size, and the
smaller of two random differences is even smaller. So the first member, which has no reference, chooses the order.

Raven's four files as one result of 2 MB give 10.8 without the alignment of fragments and 11.0 with it. Without it, a
fragment that keeps its size but starts at another offset would keep a layout of the wrong alignment. A first version took
any peak of the votes, which was noise between dissimilar members, and halved the ratio of a 10 MB array.

## Results of 10 MB

A float32 series of 10 MB reaches, in its tenth member, 23 with 128 MiB of history, 3.6 with 79, 3.1 with 48 and 1.6 with
16; its first member has 1.35. Giving a small history to the first fragments alone was worse (2.2 at 48 MiB) than letting
all fragments share one model, whose search finds the same fragment of an earlier member. It was removed.

## Bytes without numbers

| Content | xz | zstd level 9 | Level 16 | Level 19 |
|---|---|---|---|---|
| Prose | 3.11 | 2.67 | 2.81 | 2.86 |
| A log with times and irregular lines | 10.6 | 9.8 at 15 MB/s | 10.3 at 3 MB/s | 11.0 at 1 MB/s |

The slowest level used 16, until [context mixing](byte-model.md) replaced it.

## Variables that depend on each other

Bytes per member over 100 members, with each change added to the ones before:

| File | Before | Layout | Siblings | Near decimals |
|---|---|---|---|---|
| Raven Hydrographs.nc, own rainfall | 35,618 | 35,186 | 35,186 | 27,221 |
| Raven WatershedStorage.nc, own rainfall | 171,903 | 170,238 | 169,795 | 154,268 |
| The same with shared rainfall | 117,881 | 117,133 | 111,187 | 111,666 |
| Raven WatershedStorage.csv, own rainfall | 42,640 | 42,615 | 39,390 | 39,390 |
| ANUGA flood.sww, shared rainfall | 61,978 | 58,799 | 58,799 | 58,799 |
| MODFLOW model.hds, shared rainfall | 60,908 | 60,909 | 59,881 | 59,881 |
| Six gauges in a CSV | 14,278 | 13,337 | 12,198 | 12,198 |
| MODFLOW model.cbc | 127,049 | 103,605 | | |

- **Layout.** The search took a byte that equals the previous member's as free. Noisy doubles, whose top byte is equal, then
  looked cheaper as raw bytes, and a third of MODFLOW's budget file stayed in the remainder. The first equal byte now costs 4
  bits (118,128 to 103,604 bytes), signs are compared apart from magnitudes (125,989 to 118,128), and a flow that is stored
  for both of its cells matches its negative. Runs are also cut after NetCDF's padding, so that each variable is one array.
- **Siblings.** The earlier arrays of the same result join the fit: their values and residuals before the lag filter, and their
  errors after it. The gain was expected to be 25 to 50% for Raven's storages, whose total is the sum of seven columns, and is 5 to
  8%. The relation holds only if the arrays are aligned to the value, which needed the padding removed, and a fit through a Gram
  matrix finds about 21 of the 45 bits. Used from the first member on, siblings spoiled the start of the lag filter by 11% in one test.
- **Near decimals.** Raven writes its rainfall as 1.9405839999999999, so no decimal mapping fitted. Rounding it and coding the
  difference in units of the last place takes it from 15 KB to under 7. Applied to values that already had an exact mapping, it lost 6 to
  20%, and with a required saving of 1 bit per value, not 4, it lost 3% with shared rainfall.

Not tried: choosing for each index the earlier indices that predict it. ANUGA's vertex values are means of the adjacent
triangles', which a fixed set of lags cannot express.

## Many sites

The master site's one gateway, with 170 KB of input and 300 KB of results per member: 499 MB with 8 remote sites (and a second
gateway to share them), and 687 MB with 24, of which 250 MB remain without compression. The first guess was the working memory of 48 threads;
ten shared threads changed nothing (714 MB, now with prediction for inputs). The four zstd streams of each site took
the rest. With windows in proportion to the history, 8 sites take 464 MB and 24 take 521 MB.

## On the link

The benchmark first scaled the link down until it was the limit for every data set. That lowered the ratios: at 1.4 Mb/s the
codec reported 2.14 for depth.nc, but the link carried 1.90. A cold encoder that looks like the bottleneck was the first guess,
and ignoring the first 0.8 s changed little; the extra bytes arise below the codec. At 20 Mb/s the same file gets 2.11.
