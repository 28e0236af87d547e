# Layout of the result log

## Problem

The log must tell a torn tail from damage in acknowledged data, let a reader see exactly the saved results during
a run, restart in a time that does not grow with the payload, and keep the master within 64 MB plus 16 bytes per
unit. The options below without figures were rejected on paper.

## Torn tail or damage

| Option | Outcome |
|---|---|
| Treat the first invalid record as the end | Drops acknowledged records silently. |
| A commit marker in the record stream after each group | The marker queues behind the next group's sync, so a reader could miss a result that `handle_result` has already seen. |
| A second sync per group, for a commit file | Doubles the syncs. |
| A commit file, overwritten before each acknowledgement and synced once a second | Chosen. |

After a power loss the file can be a second behind. So a reader trusts it only while a master locks it, and
otherwise reads every intact record. Damage within that last second, together with a power loss, looks like a
torn tail; replicas and the gateways' commit points cover that case.

A consequence is that cutting the last *acknowledged* record is an error, not a torn tail. We kept it strict.

## Restart

The first plan was one index of record summaries that the master replays. At the measured 2 million records/s
for applying records, 100 million single-result batches would take most of a minute. The master does not need
locations at all, only sets of unit ids, which are a few ranges. So the checkpoint holds that state (143 bytes for
a 4.4 GB log), and the index is a separate file that only readers load.

| Log | Cold restart | Peak memory of the writer |
|---|---|---|
| 2 million records of one 16-byte result | 0.014 to 0.051 s | 10 MB |
| 100 million results in batches of 100 | 0.027 and 0.048 s | 38 to 49 MB |
| 2 GB of 20 KB results | 0.043 to 0.087 s | 40 to 49 MB |

A restart that reads nothing before the checkpoint would never notice damage there, and the run would report
success. So a background check reads the earlier records, and the run waits for it before it ends. It costs one
sequential read of the old log per restart.

## Recovery from unrepairable damage

Truncating at the damage would discard every later result. Instead, `metacomm recover` overwrites the damaged
range with gap records of the same length, so positions stay valid and only the lost units run again.

## Checks

- A log written by x86-64 to 4.24 GB, extended across 4 GiB by ppc32 and then by aarch64 (qemu-user), was read
  and verified by all three, with `log_benchmark --step write` and `--step read`.
- Two minutes of libFuzzer per target under ASan and UBSan found nothing: 30,057 runs of `log_fuzz`, 203,067 of
  `replication_fuzz` and 509,915 of `spool_fuzz`. The unit tests pass under TSan, ASan and UBSan.
