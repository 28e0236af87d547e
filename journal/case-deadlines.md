# Deadlines of the bug cases

## Problem

CI refused three submissions for tests that failed by chance, on a machine up to three times slower whose disk stalls. Most bug cases had
deadlines of 10 to 100 s. They were meant to end a hang, but made each case a timed test. Raising them one failure at a time did not converge.

## Classification

These counts are for the 389 cases of `agreement`, `api`, `checkpoints`, `clusters`, `faults`, `files` and `privacy`, and their helpers.

| Kind | Count | Change |
|---|---|---|
| A wait for the set-up, or a bug that was an endless hang | 451 deadlines | `hang_timeout`, 240 s, by a script |
| A wait that may expire: the length of a cut or an outage, or a check that something does not happen | about 25 deadlines | None; a slow machine cannot fail them |
| A promised time with a wide margin: `/metrics` within 10 s | 1 | None |
| A time or a rate as the assertion | 5 cases | A count, or a wrong path that outlasts `hang_timeout` |
| A job that could end before its fault, or before its second site began | about 35 cases | A barrier holds one unit |
| A `sleep` that stood for a stored checkpoint or queue | 11 cases | A wait for the file |
| A product timeout that an ordinary member could exceed: `--wait`, `--timeout`, `--time-limit` | 6 cases | A larger one |

Members that stand for a hang now last 1,000 s, or the longer waits would have made their cases vacuous.

## Measurements

The machine had a load of 150 to 300 on 32 cores throughout. *Stall* is a preloaded library that blocks every `fsync` for 8 s of each 23 s.
Expected failures are not counted.

| Scripts | Conditions | Failures |
|---|---|---|
| Old | Load alone | 1 of 389; 9 other cases used half of a deadline or more |
| After the first pass | Stall | 3 of 389 |
| Their controls | Stall | 0 of 389 |
| After the second pass | 14 at once on 3 cores | 1 of 387 (two need four cores) |
| Cases and controls | Stall, 28 at once on 4 cores | 3 of 778, each fixed afterwards |
| `preflight_ignores_failed_sample` | 16 at once on 1 core | Old 32 of 32, new 0 of 32 |

`preflight` awaits its sample only if that takes under a tenth of `--wait`, and says so otherwise. The case had left a member 125 ms.

## Faults of the product that this found

| Fault | Before | After |
|---|---|---|
| A retried unit was never leased while all workers ran an overdue unit or its copy | 19 of 24 runs with the stall | 0 of 6 |
| Frequent checkpoints reset the age from which the first units' time is assumed, so a unit stayed in a busy site's queue while another site idled | 7 of 40 runs with delayed workers | 0 of 40 |
| An exiting agent killed a reaper that was still removing the copy of a shared input from the scratch directory. It now waits up to 5 s | 8 of 24 runs with the stall on one core | 0 of 24 |

## What failed

Each rewritten assertion was run against a build with its bug. Two first attempts passed there:

- `ensemble_without_inputs_is_throttled` with a long round trip. The throttled rate hardly depends on it: 2 million units took 137 s at 200 ms,
  and 3 million 122 s at 600 ms. More units widen the gap: 20 million take 8 s, and the throttled build saves 17,000 a second.
- `resume_idles_workers_without_notice` with a longer audit. The stall detector's message satisfied it, so that one no longer counts.

Waiting for the checkpoints of `one_missed_checkpoint_stalls_job` still failed in 4 of 6 runs with the stall: a host of 6 s could end before its
member began. Now only the host that misses its checkpoint reaches its limit, and the others get SIGTERM (0 of 11).

## The other six directories

476 deadlines in 319 files became `hang_timeout`, and about 80 cases got barriers or other changes by hand. With a stall of 7 s in each 37 s
or 16 s, `mpi`, `python`, `results` and `tables` then had no failure in 860 runs. `takeover` and `revisions` had 3, 10 and 2 in three passes of
364 runs, which were fixed. Most came from a stall beyond a `reissue_timeout` of 3 to 5 s, which deposes the master. Two were faults of the product:
[a takeover of a copy](bugs/takeover/takeover_of_copy_replaces_original_results.md), and an input request that delayed a takeover by 120 s.
Slowing members until each site has started one did not give each site a saved result.
