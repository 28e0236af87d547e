# Container worker deletes live directories

Class: wrong answer. Found by: a trial (launchers).
Test: `tests/cases/bugs/clusters/container_worker_deletes_live_directories.sh`.

## Symptom

While a table runs, `metacomm worker` is added on the same host in a pid namespace of its own, as by `apptainer exec
--pid` or a container with the host's network and /tmp. Each member collects its values in $TMPDIR. With CONTROL=1, the
worker is added without a namespace.

Expected: every result has ten values.

Observed: the new worker deletes the directories of the running members. They are saved with the values after the
deletion only, and the exit status is 0. The directories of the user's other jobs on that host match as well.

## Cause

RemoveAbandonedDirectories in src/table/member/staging/worker_directories.cc takes ESRCH from kill(pid, 0) for the
owner's death. The name has the host, but not the pid namespace, unlike the SYSTEM_ID of a lock.

## Fix

A directory's name has its worker's PID namespace. It is removed only by a worker of that namespace and of the same
user.

## Cost

Directories that a killed container or an earlier release has left are not removed.
