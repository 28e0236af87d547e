# Retry prevents reissue during cut

Class: other. Found by: a trial (sites and checkpoints).
Test: `tests/cases/bugs/revisions/retry_prevents_reissue_during_cut.sh`.

## Symptom

A long unit runs at the remote site s1 when another, saved unit is retried. Later s1 is cut off, and the long unit's
worker is killed. reissue_timeout is 4 s.

Expected: the unit starts again at s1, ahead of its queue.

Observed: s1 goes on with other units, and the unit does not start anywhere within 25 s.

## Cause

SiteState::SetEnsemble (ensemble/site/site_state.cc) drops every input when the generation changes, also those of
running units that were not retried, and the master does not send them again. The re-issue becomes kReturning, which
needs the master. Suspected from the code; the control has no retry.

## Fix

A site keeps the inputs, spool files, leases and attempt counts of the units that no generation has discarded since.
Also tested by InputSpoolTest and DiscardHistoryTest.

## Cost

Protocol version 4: the description lists the discarded ranges.
