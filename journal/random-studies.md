# Random studies

## Problem

The four fixed studies hid the worst regimes. `benchmarks.studies random` draws a study from a seed ([ranges](../docs/benchmarks.md#studies)). Of the first 48 in the
simulator, three stopped for lack of room in stores of the documented size, and seven more reached under 40% of their list schedule.

## Method

Seeds 1 to 48 were used for tuning, and 1001 to 1060 only for the results. A share is the yardstick's time divided by the run's. The second yardstick lets a member of a summary
count at a remote site only after one partial's transfer. It differs little, since a schedule that knows every duration ends the remote sites early. A changed setting moves
one seed by about 3 points by chance.

The list schedule first left the GPUs idle until the end, so that a run reached 119% of it. It now also tries their members first. The tuning seeds' shares use the earlier one.

## Results

Simulated, f4cbb022 against f55cbc46. The latter also has the changes for the [basin study](basin-study-run.md) and the lab's run.

| Seeds 1001 to 1060 | Studies | Median before | After | Worst before | After |
|---|---|---|---|---|---|
| **Share of the list schedule** | 60 | 82.8% | **85.3%** | 13% | **12%** |
| **With the last partial** | 60 | 82.9% | **85.4%** | 13% | **12%** |
| With a GPU stage | 6 | 68% | 69% | 13% | 12% |
| Others, without faults | 17 | 87% | 92% | 28% | 38% |
| Others, with lost hosts and a cut | 23 | 88% | 87% | 30% | 46% |
| Others, with an erased site too | 14 | 82% | 84% | 50% | 74% |
| Others, without allocations | 30 | 88% | 88% | 30% | 46% |
| Others, with allocations of 45 s | 24 | 79% | 83% | 28% | 38% |

The goals were a median of 90% and a worst of 80%. Both are missed: 20 studies are below 80%, against 23 before. The mean rose from 78.7% to 82.0%. The largest gains were
45 to 84% and 59 to 91%, and the largest losses 85 to 74%, 81 to 77% and 92 to 88%. `selection` (seeds 101 to 104) stayed at 66 to 70%, `groups` went from 76 and 80% to 72 and 82%, and
`resources` from 79 and 75% to 73 and 78%.

### On real processes

The same two commits at `-O1`, in turn on 32 otherwise idle cores, with nine studies at once and every value and map checked. `--scale 0.4` draws other stores, links and faults, so these are not
the studies above, and their start and end weigh more. The host took processor time away in the second and third rounds. Shares of the list schedule in percent; the last partial adds up to 4.

| Seed | 1001 | 1003 | 1004 | 1005 | 1006 | 1008 | 1043 | 1047 |
|---|---|---|---|---|---|---|---|---|
| Before | 90, 85, 81 | 76, 67, 65 | 79, 75, 75 | 85, 73, 67 | 83, 77, 72 | 78, 71, 71 | 59, 58, 54 | 72, 71, 66 |
| After | 91, 69, 88 | 72, 79, 71 | 79, 79, 82 | 83, 67, 66 | 78, 78, 78 | 77, 77, 79 | 65, 56, 61 | 73, 74, 73 |

**These runs confirm no gain.** In the undisturbed first round, the median was 79% before and 78% after. The studies that gained most in the simulator were not run on real processes at full scale.
`selection` at that scale has stores of about a quarter of the documented minimum, and did not end within 125 s with either commit.

### `selection` against the peers

At f55cbc46 and `-O1`, without faults or store limits. The three systems ran side by side, each on its own packet-level links, on 32 otherwise idle cores. A driver places the peers' members. Seconds:

| Seed | List schedule | metacomm | TaskVine | Dask | metacomm after its last member |
|---|---|---|---|---|---|
| 101 | 82.2 | 89.7 | 88.5 | 87.0 | 1.5 |
| 102 | 82.2 | 88.8 | 89.0 | 86.6 | 2.7 |
| 103 | 78.4 | 88.3 | 84.3 | 83.7 | 2.5 |

metacomm has 0.97 (0.95 to 0.98) of Dask's speed, so it is not ahead. Dask ends 0.2 s after its last member, which is half or more of the difference. The peers' drivers handle no faults, so that goal was not measured.

## Where the workers waited

A timeline of each site's stored, running and queued members showed one cause in most of the worst. Hundreds of units were open, and the sites ran them by priority, by path, or longest
first before a time limit. That began many data groups and completed few. Their fields filled the stores, and the study went on one member at a time, or stopped.

## Changes

Tuning seeds, each row on top of those before it.

| Change | Effect |
|---|---|
| Chains start in advance only while all would fit; otherwise until two members are ready for each worker. With a first form of the next row. | Seed 18: 39 to 84%; 20: 39 to 72%; 4: 24 to 50%; 10: a stop to 63%. Mean of 57 studies 72.2 to 75.2%, and the same median. |
| Then, groups that have begun precede all priorities | Seeds 31 and 22 end; 22 at 68%. 10: 68 to 78%. |
| A stage is budgeted at the sites that can run it | Not measured alone |
| One expected partial as the folds' reserve, in place of eight | 26: 59 to 70%; `groups` 81 to 85%; `selection` 0 to 4 points. Two were kept, see below. |
| A site counts as full for a grouped stage only when its own limit stops it, so its queue is recalled less often | 20: 70 to 75%; otherwise noise |
| The limit of an eighth of the stores for stages that run ahead is gone | None |
| The open units of all stages together leave the reserve free | The eight failing seeds of [room-for-folds.md](room-for-folds.md) pass. |
| Sizes follow the latest results, and provisional results are evicted before a stop | For [growing fields](bugs/stores/growing_fields_deadlock_sufficient_store.md) |

## What failed

- **A group inherits the highest priority of its rows.** A joined stage makes a group ready in parts, which got different priorities, and seed 22 still stopped.
- **The same bound on all open units for readers.** After a site's loss, the returned first-stage units kept the readers out: `groups` fell from 86 to 65%.
- **Eviction without the better estimate.** The evicted members filled the store again, and the run went on at one member in 5 s.
- **Counting a store's partials against the reserve.** It gave `selection` about 4 points, but a fold repeats the partials that it merges. With the whole reserve, `selection` is where it was.
- **Detecting that partials have stopped growing.** They leave their site with too few members to tell.
- **Less headroom for readers, or no recall from full sites:** seeds 4 or 10 stopped again. Three ready members for each worker, or 1.5: no better.
- **Running a member at the only site of its reader** (`experiments/producers_at_reader_site.patch`), with known link rates: seed 21 rose from 24 to 42%, 19 from 54 to 67% and 11 from 13 to 20%, but 22 fell from 68 to 43%.
  The other sites take members too slowly where the data is small.

## What stands in the way

| Cause | Measurement |
|---|---|
| A GPU stage whose inputs must cross slow links | Seed 1002 fetches 1,066 MB over links of 3.6 Mb/s, which takes 1,190 s on two of them, of a run of 1,402 s. Neither yardstick transfers an input. |
| A member holds its GPU or cores while it fetches | Seed 11: four GPUs ran 15 members in 15 s, while 200 with local inputs waited. Nothing fetches ahead. |
| `ClassPlanner` takes every link for 20 Mb/s, since only `preflight` reports a rate | With the true rate in the simulator, seeds 20, 27, 35, 48, 43 and 6 gained 3 to 10 points, and 4 and 10 lost 3. The gateways have an estimate, but do not report it. |
| Stores near the minimum | Seeds 1007 and 1045 wait for room for over 70% of the run. Both give one stage a priority. A running member reserves its result from its start, and an array that a later stage names is stored twice. |
| Allocations and faults in runs of 90 to 250 s | The rows above. The list schedule starts nothing that a fault will end, and notices none late. |

The case `summaries/minimum_store_has_no_room_with_slow_planner` is still open. It failed in 8 of 8 runs before, and fails in 2 of 12, with 442 or 479 kB of 560 in use. Why those pass the
members' limit of 420 kB is not known. A reserve that the gateway enforces was not built.

The generator has no iterative `Pool` programs, and its members' durations are cells of their rows.
