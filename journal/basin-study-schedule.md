# The start and the end of the basin study

## Problem

The [full-size study](basin-study-run.md) took 1,617 s and, on faster machines, 1,470 s, for a list schedule of 1,298 s. The second run's trace, status and profiles showed:

| When | Seen | Cause |
|---|---|---|
| Until 30 s | 197,000 events had run, and 8 members in 2D | The first spin-up began every year. Members of a group that has begun passed the limit on the sites' queues, so the events ran basin by basin. |
| Until 70 s | The planner's thread at 88%, three quarters of it in predictions | Each fit of any stage predicted a million open units again. |
| 1,408 to 1,434 s | 35 results reached the master 24 s late | The idle `home` started about 290 *copies* of `loss` members, each with 0.8 MB to fetch. They delayed the originals' results, which caused further copies. |
| 1,434 to 1,452 s | 4.7 GB were folded after the last member | Large members go first, so most open years end with a small one. |
| 1,455 to 1,470 s | The master grew from 610 to 1,004 MB | The master and then the launcher replayed the log, after the stores' deletions. All 42 partials were in memory at once. |

## Changes

The simulation has 32 hosts and 50,000 events. It lacks the gateways, its folds cost almost nothing, and its links are four times too fast for its size. It was at 96% of its list schedule before,
and a run changes by up to 20 s with any small change. So it shows the mechanisms, and **no gain in time**. Seeds 1 to 3 took 1,393, 1,376 and 1,372 s before, and 1,369, 1,404 and 1,378 s with all changes, also those of the stores and leases.
The changes were developed on these seeds, and no others were run. The figures of changes 2 and 3 are from a build that also had the first rejected rule below.

| | Change | Effect by itself |
|---|---|---|
| 1 | With a join, the limit on the queues also holds for groups that have begun | Seed 1: 1,393 to 1,382 s; with 2 and 3, 2D members start in the second 10 s, not the third. |
| 2 | A group prefers a site with hosts for all its members. A member that the site lacks hosts for counts where it can run. | Seed 1: 251 to 200 MB fetched. In its test, under 15 of 60 groups are split, not 45. |
| 3 | Incomplete groups are reduced once more fields wait than are to come | Seed 1: the stores hold 136 MB when 44 members remain, not 586 MB; 6% more folds. |
| 4 | After 1,024 results, a stage is fitted only after a drift, however late. A step predicts 4,096 units of a stage again, and a backlog only the fitted stage. | In its tests, no fit in 30,000 steady results, and one after a late change. Not timed. |
| 5 | Copies that fetch data get a quarter of the link | In its test, under 20 grids are fetched, not 46. 57 small studies: a mean of 72.2% and 72.3%. |
| 6 | The master writes the summaries from its own planner, while the stores delete. A stamp of the log in `summaries.index` spares the launcher's replay. At most 8 partials are open. | Not measured by itself |
| 7 | Blobs take 16 bytes instead of 24, and a summary's members 25 instead of 40. The planner returns freed memory every 5 s. | Restart with 1.1 million results and no summary, one run: a peak of 355 MB, not 378 MB |
| 8 | A silent site is suspected only if the open units need fewer *cores* than the others have | Seed 2: 1,436 to 1,369 s |
| 9 | A stage is budgeted at every site that can run *any* of its members | Seed 3: 1,456 to 1,378 s. Seed 2: 1,369 to 1,404 s, with 25 repeated members at its end, which was not traced. |

Changes 8 and 9 repair what [starting chains later](../docs/internals/planner.md#space) had exposed. With few events open, 350 members of 13 cores looked like too little work, and 250 to 500 grids were computed again during an outage.
One GPU member at the head of the queue limited the whole stage to one store. Both were found only by the basin's simulation, and neither has a test of its own.

## What failed

- **Backlog before bytes,** as a review had proposed. With "has room" as a Boolean, seed 1 took 1,379 s instead of 1,382 s, but three small studies with tight stores lost 7 to 13 points and a fourth never ended. With room for only one further result it took 1,402 s.
  Ignoring bytes only at a store with room for two results on each slot changed neither the mean of 57 studies (80.0% and 80.1%) nor the basin (0 and 5 s). So bytes still come first.
- **Noting the unfit sites when a member is queued.** A new master knows no hosts then. A group now keeps its greatest needs.
- **A limit on how far cheap events run ahead** was not built here. They fill the gaps between large members, and are a cut-off site's reserve. The cause of the first 30 s was their order.

## What stands in the way

- **Memory.** The master had 456 MB after a minute, 558 MB after 918 s, and 570 to 610 MB after its restart. The changes remove about 30 to 50 MB of that, so 512 MB is probably missed. About 250 MB are arrays by row and the table.
  The growth was not traced. The classes of ended units and the plans of withdrawn folds are never dropped.
- **The launcher's check of stored fields** still reads every result, although only 40 have a kept field.
- **An outage of the master** stops readers and folds, so the other sites fill their stores with grids.
