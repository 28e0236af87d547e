# Only site idles during cut

Class: other. Found by: a review (weakened tests).
Test: `AutonomyTest.OnlySiteComputesEveryUnitDuringACut`,
`test_cut_site_works_from_its_disks_after_its_gateways_restart`.

## Symptom

A job's only site with workers stopped after 80% of the units during a cut. The test had been lowered to 75%.

## Cause

The master kept a fifth of every share against errors in the sites' estimates, although no other site could use it.

## Fix

A remote site that is the only one with workers holds its whole share, and the test again requires every member. Several
sites keep the reserve, which the others compute during the cut.

## Cost

Such a site gets the last fifth of the inputs earlier.
