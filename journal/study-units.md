# The units of a study

docs/internals/planner.md describes the design.

## Problem

The scheduler, the log and the sites know units by consecutive ids, and assume that an id always has the same input. A study's row gets other
inputs whenever an upstream row is retried, edited or computed again after a loss, and most rows of a later stage never run.

## Options

**A range of ids for each stage, with generations to discard.** Users would see their rows in every message. It was not built. Each replaced
upstream result needs a generation, which goes to every site and worker and stays in every snapshot, and a lost site replaces thousands, one at
a time. A result would need a second check that its inputs are still current. A selection of 15% leaves about one range for each selected row in every set of
the scheduler, and appended rows have no place between two stages.

**A new unit for each ready row,** with the hash of its inputs in the log. This was chosen. The ids of open units stay compact, and a retry, an edit, an append and a loss are
all one rule: an outcome counts while its hash matches. The costs:

- Each message and reader must translate ids to rows.
- A reader starts only after two commits, of the input and of the addition.
- The log has about 13 bytes more for each unit, and a reader replays all of it. The rows' states could be logged too, but would then be a second
  source of truth that lags behind an edit.
- A replaced unit loses its checkpoint.

## What the simulation found

The first rule replaced a result whenever a repetition had ended and anything still held its temporary data. Three seeded runs broke the promise that
only a command replaces a saved result.

1. A failed reader holds its inputs for a retry, but does not make them provisional. The loss of such data, together with a `site` field, replaced a saved result. Holds now
   distinguish keeping from demanding.
2. While a member of a partial summary waited for a repeated input, the partial's other members counted as saved. Its new result discarded the partial, and they ran again.
3. A retried member that `where` had excluded came to count, and reopened its group of `maximum_by`, with the same effect.

Since then 17,000 seeds have passed. The rules are conservative: one provisional member of a summary makes all its members with temporary data provisional, and in a chain of temporary fields
that is until the study's end. A finer rule would have to keep provisional members out of the partials of saved ones.

The first budget counted a site's use only up to its capacity, and so overfilled the others by 40%.

## Measurements

`benchmarks/study_planner.py`, with a build at -O1, on a machine whose 32 cores had a load of 45 to 120. They are single runs, and upper bounds.

| | Goal | Measured |
|---|---|---|
| A million rows in four stages, from `run` to the first result | 10 s | 3.7 s and 6.6 s |
| The master's peak memory, early in that run | 512 MB | 257 to 266 MiB |
| From a kill of the master until the next has planned, with 1,600 results | 5 s | 1.2 s |
| The same with 98,000 results, at a load of 150 | 5 s, 512 MB | 5.5 s, of which 2.1 s of processor time; 303 MiB |
| From a member's end to its reader's, 40 in a chain, beyond a round trip of 80 ms | 50 ms | Median 45 ms, maximum 168 ms |

A restart with all 3.15 million results of that study was not measured. It reads the whole log twice, to verify it and to replay it, so it takes longer
than the goal. A snapshot of the planner's facts would remove the second pass.
