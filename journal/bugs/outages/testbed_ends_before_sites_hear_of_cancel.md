# Testbed ends before the sites hear of a cancel

Class: leak, on the testbed only. Found by: CI.
Test: `test_job_is_cancelled_at_another_site_and_resumes_at_the_first`, which showed it once, by chance.

## Symptom

With the first site down, `metacomm cancel` at the third site waited for two minutes and had status 1. That site's agents stayed.

## Cause

The command of the emulated origin stopped the emulated links 60 ms after the first holder had recorded the end, before that end had crossed a link.

## Fix

It first waits until every live holder has the outcome.

## Cost

Up to 10 s at the end of a rehearsal in which a site is still cut off.
