# Which copies of a log are outdated

## Problem

Release 0.4.0 judged a copy by its circumstances. A replica that a launch dropped was retired at once, if the origin's log looked like
the latest, or once the status looked accepted. A stopped replica that no launch had reached was trusted. A new directory at a manual site
meant a new run. Six cases stayed open: two refused the only copy, one exported discarded results, and three lost saved ones.

## Choice

One rule: a copy is outdated only if a log that continues it has discarded one of its outcomes. `LogOutline::Outdates` decides that from the
epochs and the generations' unit sets, without any further record, so it also holds for the logs of earlier releases. A seeded test compares it
with an account of 100 random trees of 14 copies. The supervisor's retirement and the readers both use it.

| Question | Options | Result |
|---|---|---|
| When is a dropped host asked? | After each generation with units | Failed `silent_dropped_host_delays_every_run`: each launch begins one for the units without an outcome. |
| | After each generation that removes an outcome | Chosen. The state keeps its position. |
| | Before the discard is committed | Not built: a silent host would delay each retry. A replica learns of a discard up to 30 s late, or not after a crash; readers ask by themselves, but `--adopt` with only the old hosts does not. |
| An output directory that reaches no holder | Refuse, as for a replica | Rejected: a backup of a running job, read on a laptop, is the same. It is refused only on evidence. |
| Manual replicas that start after the master | The launcher waits for them | Undone in 0.4.0, and wrong for MPI programs, which need none. |
| | Restart every process that has taken the new run | Rejected: no command reaches them. |
| | Keep the run from them until the replicas have answered | Chosen for `master` and `node`. `run --job` starts other sites at once, and so refuses instead. |
| Hard-linked copies | A marker file for each discard, at which readers of the copy stop | Not built. The loss of an empty file would bring discarded results back, or truncate the log. And a copy would still become unreadable at the original's next segment, whose records the shared `commit` names. |
| | Leave the linked files as soon as they are linked | Undone in 0.4.0: 1 of 60 copies was unreadable. |
| | Leave them before a discard, and `commit` also with each new segment | Chosen. The race of the previous option remains only for a `cp` that is in the `log` directory at that instant, and gives an error. |

## Cost

An export on a stopped replica makes one ssh call to each other holder, and waits 3 s for a silent one after the first answer, or 15 s without any. At a
manual site it needs `--allow-outdated`. Two replicas that were both dropped while they were down confirm each other if the origin is lost: their files equal those
of a job that ended there.
