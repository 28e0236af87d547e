# Keeping runs apart

## Problem

One job id, stored in the job directory, keyed the log, replicas, spools and agents. Ordinary actions then returned
another experiment's numbers with status 0: a reused `--job` directory gave 100 of 100 old values from the replicas;
`rm -rf out` and a new start gave 104 of 400 values from the old workers, which had read the new `job.json` by path; and
a second login node with host-local locks started a second master, after which 452 of 1,500 results were missing.

The options below were compared by reasoning; only the chosen ones were built.

## Where the run id comes from

| Option | Outcome |
|---|---|
| A new field in the log, spool and gateway state | Three format changes for nothing: the stored job id already has that meaning once the launcher stops copying it. Version 1 files then need no migration. |
| Write the run id into the job directory | Manual sites have copies of that directory on other hosts, and the old bug returns with any copy. |
| Store it in the output directory, and pass it in handshakes | Chosen. Manually started processes begin without one, and take the first that they meet. |

A joining master could check the fingerprint only after it had fenced the live master and replaced its agents, so a
mistyped command would have stopped a healthy run. The launcher therefore compares a digest of the executable and
arguments first, in a handshake that changes nothing.

## Holding directories

Passing a descriptor to every function that takes a path would have touched most of the launcher and the log, and each
new use of a path could forget it. Using `/proc/self/fd/N` as the directory's name spoils every error message. A table
of pinned directories inside the file system layer keeps real paths in messages and covers new code by default. Pinning
only the output directory was not enough: `rm -r out/*` keeps its inode, so `log/`, `run/` and `logs/` are pinned too.

## Locks

| Option | Outcome |
|---|---|
| File locks, with abstract Unix sockets where they fail, and an owner file for other hosts | Three mechanisms. The sockets are per network namespace, and any user can take their names. |
| An `O_EXCL` file | Two contenders can both remove a stale one, and the second removes the first one's new lock. |
| A directory with one claim, taken by `rename` | Chosen. One winner, no new blocks on a full disk, and a missing claim shows that the directory was removed. |
| Never take a lock from a silent host | Safe, but after a login node fails, the same command on the next one would need a manual step. |

Judging another host by the claim's age alone would trust two clocks, so a contender also watches it. The master stops
writing at half the timeout.
