# Added check discards results after takeover

Class: lost data. Found by: a trial (result log and takeover).
Test: `tests/cases/bugs/revisions/added_check_discards_results_after_takeover.sh`.

## Symptom

The origin is lost, and a replica finishes the table run. The origin returns with its disk. The user repeats the command
there to get the results, and adds a --check that every result passes.

Expected: every saved result is kept, or the command is refused.

Observed: status 0. Every result that was saved after the takeover is discarded and computed again, and no message says
so.

## Cause

ApplyAddedChecks in table/member/table_resume.cc queues a retry of all units that the local log lacks, to drop unchecked
results in transit. That log is the origin's outdated copy, and the master applies the retry to the replicas' log.

## Fix

The launcher keeps the table that the log describes in table.previous/, and only proposes a TableUpdate. The master
checks it against the recovered log, commits it, and then removes the old table and its stored inputs. It refuses an
update that has not checked all saved results.

## Cost

The command must be repeated once if the output directory's log was outdated.
