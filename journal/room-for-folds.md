# Room for the fold that frees a store

## Problem

A store of 520 kB, four times its partial, stopped a study on a slow machine: it held 34 fields of 12.3 kB, and the fold that would have released them needed more than the
remaining 102 kB. The members' limit was three quarters of the store, or 31 fields. There were four ways past that limit. That run probably took the last: it saved 37 members in its first second,
which is the limit plus two for each worker.

| Way | Why it needs a slow master |
|---|---|
| When no unit has started, a site may use half of its remaining room. | That also held while a fold was added and not yet started. |
| When no unit is open, the planner admits units into the headroom. | Members are planned before folds, so that also held in the step between a transfer and the next fold. |
| Two units for each worker wait beyond the limit. | A site learns that its results are saved before it learns its new room, and then starts them. |
| The step that learns a stage's size admitted its members before the fold planner had an estimate of a partial. | The same |

## Options

| Option | Verdict |
|---|---|
| Reserve a part of each store, which neither the sites' room nor the open units reach, and lend it only if no fold is open or waiting | Chosen. It changes only the budget. |
| Always reserve a quarter | It costs large stores with small partials a quarter of their size. So the part is at most eight expected partials. |
| Halve a fold whose write is refused | Not built. A refusal may only mean that a deletion is late, and each costs a worker 5 s. |
| Send a refused partial in the fold's result | Not built. It needs no room at all, but a second form of partial in the ledger, the log and the readers. |
| Let the gateway refuse members' writes near the end of the store | Not built. It discards finished members. It alone would cover a stage's first members, whose size is unknown. |

`StudyPlacementTest.StoreOfFourPartialsAlwaysHasRoomForAFold` delays the planner by up to 0.4 s. Reading had found only the first three ways. With those closed, one of its 60 seeds
still left too little room, which showed the fourth. The test counts only fields: a site whose earlier partial is in the way sends it, and then has room.

Of 600 further seeds, 8 still leave too little room: 110, 200, 300, 320, 440, 530, 550 and 650. All have two stages that store fields, members of about 50 ms, and a delayed planner. Probably
each stage's open units fit by themselves, and a site with an outdated limit starts both queues. Those seeds pass since the open units of all stages are bounded together, and the reserve is now two expected partials ([random-studies.md](random-studies.md)).

The reserve has a cost where stores are tight. With seeds 21 to 28, the simulated `selection` study fell from 80% to 69% of its list schedule, and `groups` from 80% to 79%; `resources` stayed at 86%.

## Stores that slow a study down

A study of 200 rows in three stores of 1.5 MB had been thought too large for them, because it saved a row every few seconds. Given time, it completed in those stores, after a retry of lost fields. Beyond
the limit, the planner admits a few units each time that all have ended. A stop would have refused a study that can finish, so the progress line names `store_size` instead.

## Remote inputs

A fold read each input's type and values in turn, with a round trip for each. Now all inputs are requested first. A study of 300 members, with a group reader and group maxima across a link of 200 ms,
took 47 s before, with 138 members at the remote site, and 17 s after, with 181: one run each, on a loaded machine.
