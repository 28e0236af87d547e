# Leasing during the audit of a resume

## Problem

A resume makes every earlier input again, to refuse a changed program. It did so before the first lease: 38 minutes for 2 million inputs of 1 ms.

## Options

| Option | Outcome |
|---|---|
| Audit on several threads | `make_input` is promised to run on one. |
| Save new results, and discard them after a difference | A reader would see unchecked results. |
| Hold results in the master, and log their hashes as usual | Wrong twice. After a cancel and a corrected program, the spools' results of the changed inputs are accepted. And a changed hash merges with an earlier one, so the original program is refused for good. |
| Log only the leased ids, and the hashes at the audit's end; a master that finds such ids discards them | Chosen. |

The first 2 s check a sample, so a small job is refused before any unit runs, as before. Results wait in the gateways' spools, since the master
grants no credit while it holds one. A master that ends during the audit costs the work since the resume, which the workers did not do before.
Context checks wait for the audit, or they would blame a worker for a changed input.

The first version had three faults. It also discarded the units that an earlier launch had started, so a cancel or a crash during the audit cost
their checkpoints. Their entries are now checked before the first lease. It replayed `handle_result` after the sample, so a changed program
handled every earlier result before its refusal. And a refusal left the failures of changed inputs in the log.

A job with rounds or added units still audits first, and its status says so: its later inputs depend on the replay of outcomes.

## Units without inputs

The planner counted 16 bytes for each unit against the path's window, which grows only with the bytes that it carries. So leases of empty
inputs stayed at a few hundred units. Inputs under 8 bytes now count with their own size, up to the limit of one lease.
