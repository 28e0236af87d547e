# Inputs on the gateways' disks

## Problem

A site held 96 MiB of inputs, in memory. With 150 kB of rainfall per member that is 670 members, two minutes of the
300-node site, and a restart of its gateways lost them. Shared inputs were one message of at most 256 MiB, which each
worker held twice: 411 MB for 200 MiB.

## A member's files

| Option | Result |
|---|---|
| References in the lease, and files fetched by digest | Not built. It sends a file that many rows name only once. But the scheduler would not see the bytes that a unit costs, a worker could get a unit before its files, and API inputs would need a spool anyway. |
| The files inside the unit's input | Chosen. Leasing, input hashes and compression apply unchanged. |

| Spool | Result |
|---|---|
| Mapped files behind `SharedBytes` | Not built. It needs no other change, but a page fault stalls the event loop, a disk error is SIGBUS, and the simulator has no mappings. |
| The result spool's segments | Not built. It reads every byte at a start, which is up to 16 GiB. |
| One unsynced, checksummed file per MiB, with the index in its name | Chosen. A start lists the directory. The dispatcher sees placeholders, and an adapter reads them before it sends an assignment. |

20,000 members of 150 kB, one remote site on an unlimited link: the site held 2.1 GB on each gateway. It was then cut,
both gateways were killed, and it ran all 15,207 members that it held, 3 of them twice. A gateway whose directory was
wiped copied 1.3 GB from the dispatcher in 12 s.

That run showed a wrong guess: that the disk outruns the link. A gateway peaked at 976 MB, because the master leased up
to the disk's capacity at once. The capacity now stays within 192 MiB of what is written, and a sibling that lags drops
mirrored inputs and asks for them later. The peak fell to 507 MB, at about 250 MB/s.

Checking the files of 2 million rows at the start took 16.7 s on one thread, and takes 1.3 s on 16.

A file that many rows name later became a shared file, from its fifth row on. Sharing it for all its rows would send less,
but then appended rows would change the inputs of saved units, and the resume would be refused. Sharing from the second row
would make every site fetch files that only one of them needs.

## Shared files

Pushing them with the description would need progress state at the master for each site and host. Pulling needs none:
requests are idempotent, every gateway is the same cache, and whoever restarts asks for what it lacks. Gateways still
fetch in advance, because a Slurm allocation should not spend its hours on the transfer.

| Measured once | |
|---|---|
| 60 MB shared, over 20 Mb/s and 80 ms, from launch to the end | 27.6 s; the link needs 24 s |
| 60 MB as 400 members' own files, the same link | 27.4 s |
| 6.5 GB shared, no emulated link, on tmpfs | 64 s, with three SHA-256 passes. Private memory: worker 2 MB, gateway 21 MB, master 8 MB |

The master copies the files at the start, although that doubles their space on its host: a site may ask for a chunk days
later, after the user has regenerated the original.

## What failed

- A site counted as ready if a worker was idle. But a worker asks for work before it has the description, so the master
  leased units that then queued behind 8 MiB of chunks, and on a 200 kb/s link the run waited for them. A site that lacks
  shared files now gets leases only while it is already computing.
- The host's cache was first one directory for all sites. On the testbed, a remote worker would then hold the lock during
  its slow transfer, and block the local site.
