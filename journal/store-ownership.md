# Where stored fields are, and who may delete them

## Problem

Testers of 0.5.0 lost `store=site` fields in 21 ways, nearly all with status 0. There were three causes:

1. A reference names only a site's index. Hosts and paths came from the latest configuration.
2. Any directory with the run's id could delete from the run's stores: a copy, a backup, a given-up master.
3. "Not found here" and "cannot read" were both "lost", and `retry --lost-fields` discards what is lost.

## Where

| Option | Result |
|---|---|
| A store's id in each reference | Exact, but it changes the 46 bytes in every result and type, and old results would still lack it. |
| Gateways report their path to the master | A result can be saved before the report, and nothing converts a run of 0.5.0. |
| Refuse a change of hosts or `directory` | The manual advises both, and a dead host must be removable. |
| Move the blobs at a launch | Terabytes, and between two hosts only through the launcher. |
| **The launcher lists the stores in `job.json`, and the master logs the union before any result** | Chosen. Readers ask all of a site's stores, the latest first. |

The price of a list for each site: while one earlier host is silent, a field that the others lack is unavailable and not lost.
`retry --unavailable-fields` is the remedy. A gateway does not read from a host that has left the configuration.

## Who deletes

No test tells a copy on another host from a move: the original may be unreachable. So both get new stores.

| Option for a copy's earlier fields | Result |
|---|---|
| Compute them again | Replaces saved results. |
| Read the original's stores | The original's next `retry` or `clean` deletes them. |
| Copy the bytes | Doubles the space, and delays the start by hours. |
| **Hard links, made by the gateway, and reads of the original's store where links fail** | Chosen. The file system counts the references. |

The inode and the birth time identify the directory: a rename keeps them, and every host of a shared file system sees the same ones.
The inode alone was tried first, and a tester got equal numbers on two new disks. The path
does not: `mv out old; cp -a old out` puts a copy there. A move to another file system therefore leaves links that no directory owns.
`clean` says so, and `clean --shared` removes them. A copy that was never resumed is unknown to the original, and loses its fields with it.

With one replica site, a takeover gives up committed records. If every deletion waited for that site, a study's stores would fill during a cut.
So released temporary fields do not wait, and the rest does.

## Status 0

The master sees only the stores of connected gateways, so `metacomm run` checks the fields after the job. It sends 8 bytes for each field,
and each store lists its directory once. A query for each field would take 42 minutes for 2 million at 80 ms, with 64 in flight (calculated).
