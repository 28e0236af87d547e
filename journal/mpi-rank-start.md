# The re-issue bound from the launch on

## Problem

Gateways monitor a rank only once it has connected. A rank that was stopped before `MPI_Init` hung the job, and a host that
was lost before then ended it with status 2.

## Choice

| Option | Result |
|---|---|
| A timeout for the start | A worker may load its data for longer than any timeout (`reissue_moved_rank_with_slow_start_is_killed`). |
| The agent kills a rank that stays stopped or in uninterruptible sleep | Built. A running process is never killed. |
| The supervisor reports an unreachable host | `ssh` may take longer than `reissue_timeout` to fail. |
| The gateway moves every rank that has no agent | That would move the ranks of a queued Slurm job, and of hosts that a user has yet to start. |
| The same only at `ssh` sites, and anywhere for the ranks of an agent that has gone | Built. The timeout runs from the latest agent's arrival, so a slow launch moves nothing. |

A site none of whose workers' hosts can be reached still ends the job with status 2, as in an ensemble: that is usually a
mistake in the configuration.

## Cost

An agent reads `/proc` for each starting rank, 16 times per timeout. A host that arrives late takes its ranks back, which counts as
a loss of their host.
