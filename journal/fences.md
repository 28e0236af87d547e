# The saved execution is the last writer of its files

## Problem

After a cut, a member runs at two sites, and both write its file in a shared directory. Release 0.4.0 let both finish: a site kept
the lease of a saved unit until its own execution had succeeded, the log named such rewrites, a resume repeated them, and the
supervisor waited for cut-off hosts at the job's end. Each of 15 cases added a condition to that. Four stayed open, because the
second execution can always hang, fail, or be lost, and the file is then empty under a saved result.

## Options

| Option | Outcome |
|---|---|
| Wait for the leases to expire | Built and undone earlier: every job with side effects waits 12 hours for a lost site. It remains for workers without an observer. |
| Private copies of all written files | Not built. Locks, SQLite and shared logs would each need an inferred exception. |
| The master raises a logged epoch with each lease that replaces an unconfirmed one. The new execution creates a fence and waits 20 s. | Prototyped with assigned epochs: of 360 random histories, 105 had a damaged file without the fence, and none with it. Not built, see below. |
| Each writing execution takes a token in the file system, and asks the master only if another has it | Built. |

The third option needs the master to know every replacement, and it does not. A dispatcher re-issues the unit of a silent worker, or
one whose result was in the spool of a dead gateway, also during a cut. A new dispatcher starts from an old mirror, and a new master
does not know what its predecessor had leased. Covering these would take a logged record per lease, or a fence for every unit after a
resume. It also costs each replaced unit 20 s, and rejects the first site's result even if the replacement has not yet written.

With a token per writing execution, the file system reveals each duplicate, whatever has caused it. Leases, mirrors and spools do not
change. The wait ends as soon as the earlier holder has, which takes about a second unless its host is dead.

Wrong guesses along the way:

- Removing a token at the end of a successful execution. Its result may still be in a spool, so the token must stay.
- Killing a blocked execution, and leasing the unit again. A model that writes at its end would be computed twice more. It is held at
  its system call instead.
- Granting an epoch only when every other site waits too. Two sites that block at different times would never get one. The token names its
  site, and only that site counts.
- Rejecting the held result once a check's repetition gets an epoch, and fencing that repetition's appends. A member that appends to a log and then
  refuses to replace its report was run again, and failed: 56 of 60 were saved.
- Deleting the rule that kills a second appender. An append is not repeatable, so the first execution must keep the file, whereas a token
  would let the copy displace it. The rule stays.
- Starting the 20 s anew in each execution. A dead host's token stays running, so every later execution of the unit waited, after a retry too. In
  allocations of 15 s, two such units had not ended after 100 s. An ended execution now stores its wait in its token, and the
  next one continues it: that job takes 47 s. The tokens' times would do too, but would need the hosts' clocks to agree.

## Test

`ensemble_simulator --side-effects` runs the production fence, arbiter, dispatcher, relay and log under the simulator's faults. Units write at their
start, middle or end, to one or two file systems, and through open descriptors between polls. It fails at a write to a saved unit's file,
and if a saved execution is not the last writer. `tests/simulation/check_seeded_bugs.py` has three bugs for it, which 1, 30 and 1
of 80 seeds detect.

## A job that hung after a rejected result

`faults/rewrite_at_first_site_hangs_resume.sh` hung in 17 of 241 runs on a loaded machine. Its unit loops at one site, so the site
whose result was rejected must compute it again. Recent changes of the planner were suspected, wrongly. There were two faults:

1. That site's worker was blocked on another unit, which was saved meanwhile. The dispatcher answered its `FenceRequest` with a `WorkerStop`, and the worker
   answered that with a report, which repeated the request. Each stop reset the count of ticks until the exit, so the exchange lasted 30 s. A worker now ignores a repeated stop.
2. The master recalled the rejected unit from the site, which had no usable worker. It leases no copy of a unit with side effects, so the unit never came back.
   It now leaves the unit there while another connected site has the lease.

With 16 to 20 runs started together:

| Build | Runs that hung | Time from the barrier's release to the end |
|---|---|---|
| Before | 20 of 21 | 4 s in the other one |
| Only the second fix | 0 of 16 | 31 to 41 s |
| Both | 0 of 60 | 3 to 5 s |

## Cost

A writing unit creates two links and renames one, and each mutation reads one or two. One observer removes the links at the end of the job. It was ended
before it had finished in 23 of 178 test runs on a loaded machine, so a large job will leave some. The observer no longer stops at `ftruncate`: a Fortran model with 5,000 rewinds has 17 context switches instead of over 5,000.

Nothing was run on NFS or Lustre. The reads open the directory first, which makes an NFS client revalidate it unless it is mounted with `nocto`.
