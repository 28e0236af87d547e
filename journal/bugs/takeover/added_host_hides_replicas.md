# Added host hides replicas

Class: lost data. Found by: a trial (operator tools).
Test: `tests/cases/bugs/takeover/added_host_hides_replicas.sh`.

## Symptom

The master's host dies, and a replica finishes the job. The host returns, and the user repeats `run` there with one more
worker host at the end of `hosts`.

Expected: status 0, and the origin has the 100 results that both replicas have.

Observed: the job stalls with "most copies of the result log are empty ... run `metacomm recover`", although both
replicas are intact and their hosts answer. After `recover`, about 75 saved results are computed again. A resume after a
crash of all hosts stalls in the same way, and `--adopt` begins with an empty log.

## Cause

The default replica_hosts are counted from the end of `hosts` (launcher/config/config.cc), and a replica's directory is
replicas/INDEX. One added host shifts every index, so each replica opens a new directory beside the one that has the
log.

## Fix

The job description stores the hosts of replicas and gateways, and `KeepStoredIndices` gives each host of the next
configuration the index that it had. The index of a removed host goes to a new one, or stays unused and counts as a lost
disk.

## Cost

None.
