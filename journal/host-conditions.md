# File systems, clocks and policies of real clusters

## Problem

Users of other task farms have reported faults that come from the cluster and not from the job. Recreated here, each of
the following stopped or stalled a run. `tests/test_host_conditions.py` injects them through a preloaded library, so none
was tried on a real NFS server or FIPS host. No change here affects speed, and none was timed.

| Condition | What happened | Rule now | Why not otherwise |
|---|---|---|---|
| ESTALE during a file server's failover | After 3 s the output directory counted as removed, and the run was cancelled | Writes wait, and the lock counts as lost after 2 minutes | NFS gives the same error for good after a removal on another host, so the wait needs a bound |
| A login node whose clock is a minute off | `status` said `interrupted`, and `cancel` did nothing | A file's age is measured against a file that the reader has just touched on the same file system | Both times then come from the file server. A margin would delay the detection of a dead master by as much |
| A suspended batch job | The suspension counted toward a unit's timeout | A worker's clock discounts its own pauses, as the gateway's does | |
| A purge of old scratch files | Cached files were dated 2000, so the first purge removed them | They have a recent date, and a removed copy is fetched again | A recent date alone only postpones the removal |
| No `flock` | HDF5 refused to create the export | Its locking is off for that file | No other process knows the temporary path |
| An OpenSSL policy without Ed25519 | The links never came up | Certificates use ECDSA with P-256 | One algorithm that every policy allows needs no negotiation |
| `OMP_PROC_BIND` | Every member of a host ran on its first processor | Binding is turned off for members | Workers do not own particular processors |

The symptoms that remain unknown get one rule: a run that saves nothing for much longer than its units take is `stalled`,
names what each site waits for, and runs `notify`.
