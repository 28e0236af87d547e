# Code comes from a snapshot of one instant

## Problem

Each program was copied at its first use. Code that no unit had used yet had no copy, so change times had to tell whether
it belonged to the same build. That needed version lists, rejected copies and two mechanisms, one for tables and one for child processes.
Six cases were open, and a wrapper with `[ -x post.sh ] && ./post.sh` skipped a renamed script with status 0.

## Options

| Option | Result |
|---|---|
| Copy everything up to 1 GiB, and refuse other code that is newer | Rejected. A start in a home directory takes seconds, and a program elsewhere loses the copy that it had. |
| Hard links | Rejected. Editors and `cp` write in place. |
| An instant: any file that has not changed since may enter at any time | Chosen. The scan is then only a prefetch, and can be small. |
| Hide all code that is newer than the instant | Rejected. A script that a master or another site writes would be missing, silently. It is hidden only where it would displace a copy. |
| Refuse all newer code | Rejected. A prolog installs software after the instant. Only an attempt that also uses changed code is refused. |

## What failed

- Looking a path up in the tree as a whole. The seeded test found a member's own link into a switched `current` link, which
  ran the new build with status 0. Paths with links are now resolved one component at a time.
- Without `readlink`, Python would run an old script with the modules behind the new link. The filter now stops there.
- Reporting copies with the change time 0, to spare the master's check of a new file. A resume then missed a program that was
  installed earlier in `PATH`.
- The stamp of a copy does not identify it: the hard link for its execution changes it.

A C master may rewrite a script for a later unit, and its marks are not visible at other sites. So in a linked program, unused code
gets its copy only if it is removed.

## Cost

Seconds for a job with one worker, alternating, at a load of 50 on 32 cores:

| Job | 0.4.0 | With the snapshot |
|---|---|---|
| One member, in a directory with 88,000 files | 0.41, 0.37, 0.45 | 0.58, 0.52, 0.63 |
| 200 members of `sh` and `cat` | 2.44, 1.66, 1.93 | 2.43, 1.50, 2.02 |
| 20 members that import NumPy | 3.31, 3.62, 3.19 | 3.62, 2.74, 3.13 |

Each site directory holds up to 128 MiB more while the job runs.
