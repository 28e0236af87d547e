# How the ensemble is measured, and the total against `baseline`

## Problem

The goals are ratios to peers and shares of physical limits, for 640 workers, on one machine. Each shortcut that
makes this fit can also distort it.

## Decisions

- **Real model output, padded by sleeping.** Random bytes would hide the codec, and constant ones would flatter it.
  The first stochastic weather hardly ever left the channel (0 flooded cells in 4 of 5 members), which made the
  depth grids nearly empty; it is now wetter. The solver uses Chezy friction, because Manning's needs `cbrt`, which
  libm may round differently on each architecture.
- **Launch to last saved result, for every system.** This charges Open MPI 33 s for starting 641 ranks on a busy
  machine, so each peer's steady rate is printed too: on mixed records TCP 435/s, MPI 434/s, Dask 385/s and
  Work Queue 168/s. The ratio is always to the hand-written TCP peer, which won every row in which others ran.
- **Peer settings.** Remote prefetch 1, 2 and 3 gave 226, 230 and 132 results/s on incompressible data, and were
  within 2% of each other on mixed records and depth grids, so the default is 2. With a heavy tail they gave 1,150,
  1,089 and 1,353 (one run each), so there it is 3.

## What went wrong

| Symptom | Cause | Fix |
|---|---|---|
| Workers 69% busy before a master kill | 640 processes appended 50,000 lines/s to one trace file | One file per process: 94% |
| Ingest at 110% of the disk | The shared disk's rate varied from 1.3 to 3.0 GB/s | The best of the probes before and after the run |
| `gateway` was limited by the master | Its log was on tmpfs: 23 us of CPU per result | The log on disk and the spools in memory: 11 us |
| Gateway CPU per unit 3.5 to 5.5 times higher with 4,000 workers | The 640-worker job had 6 ms units, which batch, against 40 ms | The same units in both. The ratio (0.59) now favours the larger job, which spreads fixed costs; read the absolute figure too |
| `tiny` between 46% and 93% | Other load: 241 us of run-queue wait per 5 ms unit | An idle machine: 96% |
| Open MPI's rank 0 crashed during start-up | Not found; `async_mpi_init` was set | It has not recurred without that option |

## Total against `baseline`

`baseline` (b649c1b) against f5e23ab, alternately, three runs each, on an idle 32-core AMD EPYC virtual machine
with the packet-level link. Medians, with the range.

| Scenario | `baseline` | f5e23ab | Ratio |
|---|---|---|---|
| `link-depth`, remote results/s (runs of 27 s and 38 s) | 215 (214-217) | 2,448 (2,430-2,454) | 11.4 |
| `tiny`, share of the limit | 95.7% (95.5-95.9) | 96.4% (96.3-96.5) | 1.01 |
| `tiny`, gateway CPU per unit | 27.8 us (26.7-28.8) | 20.8 us (19.6-21.2) | 0.75 |
| `gateway --scale 0.5`, one gateway | 5.04 Gb/s (4.62-5.29) | 5.72 Gb/s (5.57-5.96) | 1.14 |
| The same, two gateways | 9.03 Gb/s (8.47-9.95) | 10.38 Gb/s (9.85-10.41) | ranges overlap |
| `dispatch --scale 0.5`, million units/s | 28.5 (28.3-32.4) | 28.9 (23.2-30.4) | ranges overlap |
| `dispatch`, peak memory of a gateway | 266 MB (262-311) | 90 MB (75-97) | 0.34 |

Nearly all of the gain is compression, which `baseline` lacks: 10.9 result bytes per link byte against 0.98. It
costs CPU: on an unshaped link the gateways use 90 us per result instead of 61.
