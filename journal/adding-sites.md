# Adding sites and workers to a running ensemble

## Problem

A second cluster often becomes available after a run has begun. Cancelling and resuming with the larger configuration
kills every running unit, which may have computed for hours, and gives up the Slurm allocations.

## Options

Only the last was built.

| Option | Outcome |
|---|---|
| Let the master and the gateways change their job description in place | The routing tables, link sessions and scheduler are all sized by site. Each would need a second, rarely used way to be built. |
| Reserve unused sites in every job | Their addresses are not known in advance. |
| Restart only the master and the gateways with the new description | Chosen. Workers already keep their units and results through both restarts, so this adds no protocol. |

More workers at an existing site need no restart at all. They get agents of their own and ranks above the world size,
like those of `metacomm worker`, because raising the site's count would renumber the ranks of the later sites.

A site that cannot start ends a new run with status 2. That rule would let a typing mistake in an extension stop a
healthy ensemble, so a supervisor that continues a run only warns, and the launcher tries a new site's first host before
it changes anything.

After a takeover, every extension was first refused, because the host of the output directory is sent no job files. The
launch plan already reaches every holder from the master's, so it now carries the extended job description.
