# Hung disk stalls cut off site

Class: crash or hang. Found by: work on the code (host histories).
Test: `test_cut_site_works_from_its_disks_after_its_gateways_restart`.

## Symptom

K45. The disk of a cut-off site's dispatcher hangs, and the inputs are only on disk. The site computed nothing
until the cut ended, although its other gateway had the inputs too.

## Cause

The only remedy for a hung read was to ask the master again.

## Fix

After 20 s, the dispatcher fails the reads and resigns. If all the site's disks hang, no copy of the inputs is within
reach.

## Cost

The site idles for those 20 s, which tell a hung disk from a slow one.
