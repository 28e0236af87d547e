# Cut after retry idles site

Class: other. Found by: a trial (sites and checkpoints).
Test: `tests/cases/bugs/faults/cut_after_retry_idles_site.sh`.

## Symptom

All workers are busy with 10 s units when one saved unit is retried. 5 s later, when the remote site s1 has a full queue
again, it is cut off for 30 s.

Expected: the two workers of s1 start about six units during the cut.

Observed: they start none, and wait until the link returns.

## Cause

A retry changes the hash of the ensemble description, which is part of AdmissionRequest::ComputeId
(ensemble/protocol/admission.cc). A worker presents the new hash only after its running unit
(WorkerProcess::ComputeUnits), and AdmissionRelay has no verdict for it without the master. Suspected from the code; the
control has the same cut without the retry.

## Fix

A worker that gets a new description during a unit presents its fingerprint at once, so its gateways store the verdict.

## Cost

None known; not measured.
