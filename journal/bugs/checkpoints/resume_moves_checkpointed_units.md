# Resume moves checkpointed units

Class: other. Found by: a trial (sites and checkpoints).
Test: `tests/cases/bugs/checkpoints/resume_moves_checkpointed_units.sh`.

## Symptom

Two long units have 20 s of checkpointed work at site s1. The job is cancelled, and resumed with two more workers at s0.
The workers of s1 start 6 s late, as after a wait in a batch queue.

Expected: the units of s1 are continued from their checkpoints.

Observed: 3 s after the resume they are recalled, and start from step 0 at s0. The checkpoints stay unused at s1.

## Cause

SiteInputs::RecoverInputs (ensemble/site/site_inputs.cc) restores leases as kQueued without attempt records, although
the gateway has recovered its checkpoint index. SiteDispatcher::HandleDirective protects only kRetry units with a
checkpoint_progress. Suspected from the code; in the control, the workers of s1 start at once.

## Fix

A gateway stores its units' checkpoint progress beside the spool, and restores those units as retries, which a recall
spares.

## Cost

One small write every 5 s while checkpoints advance.
