# Accounting for the workers' time

## Problem

Users pay for core-hours, and could see neither what a member cost nor how much was wasted. `status` now divides the workers'
time into `saved`, `discarded` and `idle`, and each result has its own duration, attempts and peak memory.

## Options

Only the last two were built.

| Option | Outcome |
|---|---|
| A log record for each execution | Exact across restarts, but every failure and copy would cost a wide-area message and a write. |
| Discarded time is the connected time less the saved and the idle | Every running unit would count as discarded until it is saved. |
| Discarded time is that of all ended executions, less the saved time and an estimate for the backlog | Wrong at the end of a job; see below. |
| Executions without a result are summed directly; only duplicates are a difference | Chosen. |

Saved time comes from the log, so it is exact and survives everything. The other two come from the dispatchers' reports, and pass
from one master to the next through the status file, so a crash can lose the latest seconds.

## What went wrong

A test with one killed attempt of 1 s once found 0.49 s. Results and reports travel apart, so a result may be saved while the latest
report lacks its execution, or still counts it in the backlog. Either way one unit's time, about 0.5 s on the loaded machine, was
taken from the discarded time, and no report follows the end of the job. That was read from the code; the run was not reproduced.
The difference now covers only successes, and is at least zero, so it cannot reduce the known losses.

Reading that code showed two overcounts. A stopped overdue copy counted as lost and also, with its expected duration, as the success
that teaches the master a slow site's speed; the latter has a field of its own now. And an attempt that was preempted after a
checkpoint counted from its start instead of from that checkpoint.
