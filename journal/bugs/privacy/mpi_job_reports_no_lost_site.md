# Mpi job reports no lost site

Class: other. Found by: a trial (shared hosts).
Test: `tests/cases/bugs/privacy/mpi_job_reports_no_lost_site.sh`.

## Symptom

An MPI job on two sites has a `notify` command and a reissue_timeout of 3 s. Site b is cut off for 30 s, so every rank
waits in MPI_Barrier.

Expected: the event site_unreachable or stalled.

Observed: no event. The status says `running`, with is_current true and no warning. Before and during the cut, it shows
both sites as `waiting` with no workers, and the link as `unknown`.

## Cause

StatusWriter::UpdateStatus in launcher/supervisor/status_writer.cc detects events only in ProcessMode::kEnsemble, and
only an ensemble's master reports the states of sites and links.

## Fix

The gateways of an MPI job tell their agents which sites have been unreachable for `reissue_timeout`. The agent of rank
0 passes that to the supervisor, which derives the sites' states and events from it.

## Cost

None measured.
