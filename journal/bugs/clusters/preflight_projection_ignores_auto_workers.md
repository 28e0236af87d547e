# Preflight projection ignores auto workers

Class: wrong answer. Found by: a trial (launchers).
Test: `tests/cases/bugs/clusters/preflight_projection_ignores_auto_workers.sh`.

## Symptom

One site has workers = "auto" on eight processors. CONTROL=1 sets workers = 8 instead.

Expected: for 160 members of 0.5 s, preflight projects about 16 units/s, which the run reaches, or no rate at all.

Observed: it projects 2 units/s, the rate of one worker for each host. The link loads are too low by the same factor.

## Cause

FormatProjection in src/launcher/preflight/preflight.cc uses SiteConfig::worker_count, which ParseSite sets to the
number of hosts for "auto".

## Fix

The trial keeps automatic workers, and the projection multiplies the site's hosts by the workers that a trial host has
started.

## Cost

A trial with `workers = "auto"` fills its hosts, and on Slurm takes a whole node, as the run does.
