# Scheduling a study

## Problem

The three benchmark studies reached 52-61%, 63-81% and 50-57% of their list schedules. One run of `groups` (seed 4) never ended: after a site
was destroyed, the two others filled their stores with incomplete groups, and no reader had room. One budget for all stores had admitted them.

## Method

`tests/scheduling/study_model` runs the production planner, lease scheduler and dispatchers on a simulated clock, in seconds for each study.
Its means are 1 to 10 points above those of real runs. It lacks the launch and the end, which take 3 to 13 s on a loaded machine. Seeds 1 to 8 were used for
tuning. Shares below are means of `selection` / `resources` / `groups`; differences under 2 points are noise.

## What each rule gains

Simulated, on 4 to 8 of the tuning seeds, each against the rules of that moment.

| Rule | Without | With |
|---|---|---|
| Predictions from the cells; seeds 21 on | 69 / 72 / 71 | 78 / 87 / 81 |
| A selection's input has the longest path of its readers, and few groups are added while members still wait; no faults or store limits | `selection` 76 | 93 |
| A unit that takes whole hosts avoids hosts whose GPUs have waiting work | `resources` 81 | 87 |
| Members leave their site by the size of their data | `resources` 79 | About 88 |
| A site's running work counts by its predictions | 85 for `resources`, 77 for `groups` | 87, 81 |
| Long units first before a time limit | `resources` 88 | 90 |
| Units that need 2/7 of a time limit precede larger ones | `resources` 85, worst 66; mix 12 of `resource_sweep` 76 | 87, worst 83; 95 |
| A sixteenth instead of an eighth of headroom, half of it for queued groups | `selection` 71 | 75 |

Filling gaps with the longest unit that fits, giving groups to sites by backlog, the early takeover of a lost site and the early repetition of its
data were not measured alone.

## What failed

- **Queues beyond the budget for every stage.** With each site limiting its own starts, two further units per worker seemed safe. Longest first then
  began many groups of `maximum_by` and finished none, and every run of `selection` deadlocked. A grouped stage now gets only half of the headroom.
- **A unit's own duration in the path of a selection's input.** The short members of early years ran last, so no year was complete.
- **Recalls for any free core.** A core that a time limit or a reservation keeps idle drew units back and forth. A unit now moves once a second.
- **Full sites by the stage's limit alone.** When all sites were past it, a unit stayed for ever at the one that could not hold its result.
- **Starting a unit whose median fits the time limit:** no gain with hidden durations (67 / 77 / 72 against 69 / 77 / 71).
- **Wide units first at the master, paths weighted by cores, unlimited backfill, due at 4 paths instead of 2:** nothing, or a loss.

## What stands in the way of 90%

| Simulated, seeds 21 to 28 or the first four | `selection` | `resources` | `groups` |
|---|---|---|---|
| As defined | 78 | 87 | 81 |
| Without store limits | 81 | 88 | 78 |
| Also without faults, in the list schedule too | 90 | 88 | 94 |
| `--scale 4`, two seeds | 95 | 100 | 86 |
| Durations hidden | 69 | 72 | 71 |
| Id order without durations, latency, stores or lost data; a fault costs only the running members | 74 | Not computed | 83 |

- The list schedule starts nothing that a fault will end, notices none late, and loses no data. Faults cost 10 points in `selection` and 13 in `groups`, where
  the repetitions of the destroyed site's data alone take 4 to 8% of all core time.
- An array that a later stage names is stored twice, and a running member reserves its result from its start. So the stores of `selection` allow about 30 of 48
  workers to run floods. Stored once, it gained 12 points at an earlier state (71 to 84). Reserving less was not built: a write that finds no room for 5 s
  loses the member's work, and a cut releases nothing.
- Two real runs of `groups` ended 5 and 7 s after their last member, of which under 1 s preceded the last saved result.
- `resource_mix` has a schedule of 14.5 s only if its five wide members follow each other on the same cores, which needs their durations in the first wave.
  Largest first takes 15.4 s, 10% above the core-seconds, and the launch and end add 1 s.
