# Resume ignores exclusion

Class: other. Found by: a trial (result log and takeover).
Test: `tests/cases/bugs/takeover/resume_ignores_exclusion.sh` and `test_resumed_site_starts_nothing_before_it_hears_the_master`.

## Symptom

With no fault: a job with two sites is cancelled, a host of the remote site is excluded, and the job is resumed. The
master's program needs 8 s before it calls mc_run_ensemble, as one that loads data does.

Expected: no unit starts on the excluded host.

Observed: the excluded host computes units until the master answers, and their results are saved.

## Cause

The gateways keep the spooled inputs and admissions of the cancelled launch (SiteInputs::RecoverInputs). The first
dispatcher waits only restart_time, 3 s, for the master (SiteDispatcher::SiteDispatcher), and then assigns those units
with an empty directive, although a new launch has begun whose steering state it has never heard.

## Fix

A dispatcher assigns nothing without the steering of its launch. Gateways store that under the launch's id, so a site
that restarts during a cut goes on. A manually started gateway has no launch id, and uses the latest steering that it
has heard.

## Cost

A site that is cut off from the start of a resume idles.
