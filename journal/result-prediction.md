# Predicting results from earlier members

**Problem.** With 32 workers per node a site offers more results than its 20 Mb/s link carries, and hand-written
master-workers already fill that link. zstd gets 1.12x on float32 hydrographs and 1.06x on float64. A prototype that
predicts each array from 16 similar earlier members reached 3.29x, but only with 4,000 members of history, and at
14 to 26 MB/s. A benchmark stream carries one to three thousand results in all, so the cold start decides.

All ratios below count every byte from the first member on. The tuning sets were GR4J on the Chikaskia River (float32,
float64, and float32 with 30% independent rainfall noise) and a 100 x 50 depth grid of a local inertial solver. The
example's hydrographs and grids were used later, for the neighbour counts and the signature length. The Leaf River,
Council Creek, the HBV, wave and Lorenz models and SWMM were never used to tune the predictor. Speeds were taken on a machine
with a load of 50 to 200 on 32 cores, and are lower bounds.

## What each part gains

The codec at `kPrediction` on the first 1,000 members, with one part removed at a time:

| Variant | float32 | float64 | Depth grid | Own rainfall |
|---|---|---|---|---|
| Complete | 3.645 | 1.775 | 8.900 | 2.325 |
| One lag filter for all indices, not one per index | 3.275 | 1.676 | 8.512 | 2.082 |
| 15 candidate members, not 63 | 3.235 | 1.683 | 8.666 | 2.320 |
| One fit on 1,536 rows, not four reweighted fits on 192 to 640 | 3.391 | 1.722 | 8.515 | 2.272 |
| 256 members of history | 3.388 | 1.720 | 8.520 | 2.323 |
| No detection of the row length | 3.645 | 1.775 | 8.250 | 2.325 |
| No forgetting in the Kalman filter | 3.547 | 1.753 | 8.824 | 2.303 |
| Error size not predicted from the neighbours' errors | 3.571 | 1.763 | 8.789 | 2.294 |
| All candidates sent, without selection by cost | 3.601 | 1.765 | 8.707 | 2.287 |
| No per-member correction of the lag coefficients | 3.635 | 1.771 | 8.897 | 2.313 |

The new idea is the second row. Members share their weather, so a given day is a recession or a storm in all of them,
and a given cell has the same neighbours wet. The best lag coefficients therefore belong to the index, not to the
member. They are learned at both ends and cost no bytes. The same experiment showed where the bits go: late in a
recession a float32 value costs 4 bits, which is rounding noise, and on a rainy day 17.

The per-member correction gains little here, but it is the only lag fit for the first members and for arrays too
large for per-index state.

## What failed

These were tried in a scratch program that only counted bits, and was not kept. Each pair is without and with the
change, on float32 hydrographs unless stated.

| Idea | Result |
|---|---|
| Predict logarithms or powers of the flow | 3.136, 3.150; own rainfall 2.13, 2.20; square roots on the grid 8.05, 7.70. Not worth a portable `exp`. |
| Lag coefficients scaled by the reference's own slope | 2.960, 2.961 |
| Separate member weights for wet and dry days | 3.269, 3.316; grid 8.49, 8.44; twice the decoder's work |
| Shifted, squared and constant columns as extra regressors | At most +1.0%, less than the same number of further members (+1.3%) |
| The true parameters as the signature, as a bound | 3.269, 3.322: the sampled signature is already close |
| Process noise in the Kalman filter | 1e-4: 2.84; 1e-6: 2.96; 1e-8: 3.04. The coefficients need many digits; multiplicative forgetting keeps them. |
| Ten lags instead of six (in the real codec) | 3.338, 3.383; grids +0.1 to +0.8%; more than twice the state |
| An adaptive model for the sign of the error (in the real codec) | At most +0.4% on seven data sets; a second filter on the normalized errors lost 0.4% |
| A signature of 64 samples (in the real codec) | -1.3% on float32, +0.4% on float64 |
| zstd levels above 1 for numeric text | Levels 3 and 7 were 13 to 33% worse than level 1; level 9 from 9% better to 4% worse |

Wrong guesses:

- That fitting on all rows is best. A different third of the rows in each iteration was better (grid 8.05 to 8.37), as
  well as faster. The likely reason is that errors measured on new rows are not overfitted.
- That the Kalman filter should learn what the per-member correction leaves. The correction then absorbed the signal,
  and the filter learned more slowly: 3.48, against 3.62 with no correction and 3.65 when the filter ignores it.
- That the lag with the smallest difference is a grid's row length. A series with a short memory has such dips by
  chance, so the dip must now also be well below the median. On the meandering valley the detector picks 99 instead of
  100, which costs 1.3%.
- That near neighbours in a file's bytes reveal its byte order. Both orders put the exponent on top, at different
  alignments, and a hydrograph is too rough for a nearness test. Counting equal steps between the top 16 bits works,
  except on a sparse big-endian grid (5.9x against 7.5x).

## Where it stops

- The example's depth grid stays at 2.0x zstd whatever the neighbour count, lag count or segment length. Its solver
  starts each row from a 14-step bisection, which appears to act as independent noise of 0.7 mm.
- Members with entirely different weather get 1.4x zstd. Only their own recent values predict them.
- Threshold models gain less than smooth ones: HBV with 9 parameters gets 1.8x zstd, and GR4J 2.5x to 3.5x.

## Speed against ratio

Candidate members cost time, mostly in memory traffic and the Gram matrix. On the example's float32 hydrographs, 11,
63 and 127 candidates give 2.34, 2.91 and 3.10 at 33, 24 and 6 MB/s. No single choice suits both a full link and a
busy CPU, so all three are levels. The candidate count also follows the number of members that were recently worth
sending, so that grids and noisy members do not pay for a large fit.
