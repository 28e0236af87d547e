# Reusing a worker's staged files

## Problem

Each attempt copied up to 256 MiB of the model's files, and removed them. For 2,000 small files that was 100 times the cost of a short
member. A larger file is a hard link, but Fortran's default `OPEN` has `O_RDWR`, so the observer copied it for each member.

## Options

The first four were measured with a stand-alone launcher: milliseconds of processor time per member for 2,000 files on XFS, where copies took 156.

| Option | Result |
|---|---|
| Reflinks; hard links | 183; 61. The cost is in creating inodes, and links are unsafe. |
| An overlay, or a read-only bind mount | 2.6 and 1.9, but both need user namespaces, and an overlay copies the Fortran file too. |
| Keep the tree, and watch it with inotify | 7.8. A user has 128 instances by default, and a write through a mapping or a link elsewhere has no event. |
| Keep the tree, and `stat` each file | 10.8. Not private enough, as the next table shows. |
| Keep what the observer has not seen opened for writing | Not built. Fortran opens everything for writing, and some sites have no observer. |
| Keep the tree, and check each file under a lease | Chosen. On ext4, a pass over 2,000 files takes 13 ms, against 2.3 ms for `stat` and 7.2 ms with `open`. |

## The rule

A file is reused only if nobody has it open, and it equals a new copy. The change time is a shortcut for that comparison where it is a proof.

| What a member does | What shows it |
|---|---|
| Writes and restores the modification time; `chmod`, `setxattr`, `chattr`, `link`, `rename` | The change time, which no process can set |
| The same within the clock tick of the copy | The worker reads the file system's clock before the command starts. A file whose change time is not earlier is compared in full next time, as Git does with its index. |
| Reads a shared mapping and then writes to it | On ext4, XFS, Btrfs and F2FS, the change time. tmpfs takes no fault for that write, so contents are compared on all others. |
| Hands a descriptor or a mapping to a process that is no descendant | The kernel refuses a write lease. |
| Leaves a descendant, or is killed | The whole directory is removed, as before. |
| Changes a directory | Any new entry changes its times, so its mode, owner, flags and extended attributes are compared. |

Our first plan waited for the clock to tick, which takes 2 s on some file systems, and had the tracer report the copies that it makes. The full
comparison replaced both: a copy that has taken the place of a link is one more file without a trusted change time.

Network file systems are left out. A lease says nothing of other hosts, and we have no NFS server to test the times on. A clock that is set back
to exactly the tick of a copy would defeat the shortcut.

`RetainedTreeTest` stages 1,200 members with random actions, on the disk and on tmpfs, with clocks of 1 ns, 10 ms and 1 h. It compares each with a member
in an empty directory. It fails if any one of five checks is removed: the lease, the clock, the change time, the contents on tmpfs, and the directories' attributes.

## Result

`python3 -m benchmarks.tables.file_cost`, on ext4: milliseconds of processor time for each further member, in three alternating runs at a load of 110 on 32 cores.

| Shared input | In place, with `xargs` | TaskVine | 0.4.0 | Reused |
|---|---|---|---|---|
| 2,000 files | 2.5, 2.7, 3.0 | 87, 84, 79 | 211, 202, 185 | 28, 28, 37 |
| The same, with 150 members and not 60 | 3.7, 3.1, 2.5 | 97, 83, 75 | 254, 259, 268 | 27, 24, 25 |
| 500 MB that Fortran opens | 2.5, 2.0, 2.7 | 10, 8, 19 | 347, 320, 349 | -2, -3, -4 |

The last figures are within the noise of the start, which is subtracted: about 10 ms for each member. TaskVine links its files, so its members are not isolated.

For many files, that is between a seventh and the goal of a tenth, and a third of TaskVine's. Describing only the files that were read for the report gained nothing measurable: 22 ms without it.
`open`, the lease and `close` take 43% of the time, where a `stat` alone would take 10%.
inotify could tell which files anybody has opened, so that only those need a lease, but one instance for each worker would use up a user's 128 on a large node.
