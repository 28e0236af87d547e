# Runs of earlier releases

## Problem

Every stored run must open and resume. The code for that was spread over the master, the launcher and the table runner, where it was hard to
tell from the current rules. The aim is one module, `src/upgrade/`, that converts a run at its first resume. For Python, see
[python-upgrade.md](python-upgrade.md).

## Options

| Option | Result |
|---|---|
| Rewrite the log in the current format | It is replicated byte for byte, and readers must open a run without writing to it. |
| One conversion step in `metacomm run` | Several conversions append to the log, which only a master may do. A replica's directory is converted on its own host. |
| Functions in `src/upgrade/`, called by the process that owns the data | Chosen. The module precedes `src/ensemble/`, so its callers pass the digest functions. |

No stored format has changed, and record type 38 is still unused.

## In `src/upgrade/`

| File | Releases | When it has an effect |
|---|---|---|
| `control_file` | 0.1.0, 0.2.0 | Once: the first queued command converts `control.json` and removes it. Until then, readers apply it in memory. |
| `stored_hosts` | up to 0.3.0 | Until the first resume has stored the hosts in `job.json`. |
| `missing_records` | up to 0.3.0 | The result type is logged once. A revision's `--recompute` is inferred whenever the log has no record of it. |
| `pending_rewrites` | 0.4.0 | Once, as a retry. |
| `unobserved_results`, `python_named_files` | 0.2.0; named files up to 0.4.0 | At each resume that keeps unobserved results. |

The last row is not converted once. A file may be edited before any resume, so its stored digest must be compared each time. A conversion would have
to log those digests as observed files, but they lack the host and the reading unit, and that of a file above 64 MiB is its size and time.

## What remains elsewhere

`tests/test_layout.py` lists the readers of old formats, the callers of `src/upgrade/`, and the files with these second code paths. It finds them
by their comments and names, so it misses a branch that names no release.

| Where | Path |
|---|---|
| `InputFileGuard`, `LoggedInputs`, `compare_unobserved_inputs` | Compare the digests in old fingerprints with the current files |
| `CallMatcher`, `CallStore`, `CallFiles`, `ReconcileJob` | Calls that 0.2.0 stored in files, as rounds |
| `call_master.cc`, `call_worker.cc` | Keep the input hashes and the workers' fingerprint of old Python runs |
| `ExperimentGuard::BeginLaunchGeneration` | 0.1.0 recorded no inputs |
| `FindHashAbi` | Infers the ABI from the stored input type; a new run uses the same loop |
| `DisputeInterruptedChecks` | Results that 0.3.0 saved during a check |
| `keeps_input_links`, `counts_empty_footer_lines`, `ReadTable`, `ResolveLinks`, `replaced_row_checksum` | A table run keeps the rows, inputs and parsing rules with which it began. Converting them would mix two rules in one run's results. |
| `finality_planner.cc`, `MemberTracker::HasCurrentInputs` | A study of 0.5.0 logged no final results, and hashed the fields of resources. These two were added against the rule of that list, since its saved rows would otherwise be repeated. They belong in `src/upgrade/`. |

No path was found to be dead.
