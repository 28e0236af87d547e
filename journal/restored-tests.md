# Tests that had been weakened

Each row gives what a test first required, and what became of that.

| Requirement | Outcome |
|---|---|
| An edit of a named input ends the run, also across a kill of the master | Restored with the observer. No test edits a file that unobserved units read and then requires success. Without the observer, the requirement is the open case files/unobserved_program_misses_edit_during_run. |
| Units read the file `hold`, and its removal leaves the job running | Wrong: the removal of an input can change results. `test_removal_of_an_input_stops_the_run` requires status 2, with and without a restart of the master. The probes use a `stat` that the observer sees. Only `test_acceptance_does_not_cover_a_change_during_the_run` hides it: the check of a changed size needs a worker, and that test holds them all. |
| The origin may return with an empty disk at any time | Restored: no history holds the job for it, or skips a check. With manual sites, an origin that returns after the end still needs `--adopt`, because it cannot start the other hosts' replicas. |
| If no unit can succeed twice, a bad last unit fails within 40 s and 40 executions | Restored for known side effects. For unknown ones it fails, and is wrong: an outage of 45 s gives the same executions, and must fail nothing. `LastUnitAwaitsTheStallTimeoutIfEveryCanaryFails` runs both, with the first bound on executions. Such a job still stalls for `stall_timeout`. |
| A simulated master fails only with a system error or by fencing, and every spare is readable | The exemption for disk errors is gone: corruption passes only for a master whose files the simulator has removed. That for spares remains (`unverified_disks_` in log_simulation_test.cc): a reader may report corruption on a disk that the test has damaged, since no master repairs a spare that it does not need. |
| A site's backlog stays under 20 MB | Not restored: it contradicts another promise ([the backlog](bugs/faults/link_bound_site_holds_large_backlog.md)). |
| One copy of a unit under mild faults, and 25 executions under any | The first is restored: the suite's seeds, and seed 5396, pass without the allowance for cuts. The 25 count from the latest `retry`, which asks for new executions. |
| A bad last unit costs only its attempts, and no saved unit is issued | Not restored. Without a canary or a wait, nothing tells that unit from the outage of `OutageFailsNoneOfTheLastFewUnits`. The test requires exactly one canary, and the first bound for a unit that is not the last. Units with known side effects get none. |

## Failures by chance

| Failure | Cause |
|---|---|
| A copy of an output directory failed | The test copied a running job's directory, and the supervisor renamed a temporary file meanwhile. Leaving those files out weakens no check. |
| A rebuilt library was refused with another message | A worker reports a plugin's code and compares its repeated answer in the same MPI_Send, so two correct refusals race. The test turns off the second, so the first must work alone. |
| `verify` named damaged units only as missing | The master wrote no final index. The test requires the units' ids again. |
| Five timeouts at a load average of 210 | Unknown: the tests' names were not recorded, and that load was not repeated. The tests' waits end after 120 s of real time. |
