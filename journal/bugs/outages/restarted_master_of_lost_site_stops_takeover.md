# Restarted master of lost site stops takeover

Class: false stop. Found by: the review of release 0.5.0.
Test: `tests/cases/bugs/outages/restarted_master_of_lost_site_stops_takeover.sh`.

## Symptom

A master that the first site started during the cut ended the job with status 3 when the link returned.

## Cause

Holders and gateways ranked masters by epoch. A gateway's commit point from the takeover also reached that master before any holder's
promise, and looked like a rolled-back disk.

## Fix

Masters rank by takeover count first. An unknown commit point waits until the other site's holder has promised, which fences a given-up
master. See ../../takeover-count.md.

## Cost

With two sites, a gateway's evidence of a rollback is judged only once the other site answers.
