# Origin loss during append stalls job

Class: crash or hang. Found by: work on the code (takeover).
Test: `tests/cases/bugs/revisions/origin_loss_during_append_stalls_job.sh`.

The origin is lost while the replicas copy the files of appended rows. The cause, the fix and its cost are those of
[the loss after an append](origin_loss_after_append_stalls_job.md).
