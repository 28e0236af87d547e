# Scattered units starve remote sites

Class: other. Found by: a trial (time bounds and limits).
Test: `tests/cases/bugs/faults/scattered_units_starve_remote_sites.sh`.

## Symptom

After a retry of 60,000 scattered units, a remote site with 24 workers was 7% busy on an idle link.

## Cause

Plans are up to 500 ms apart with many ranges or workers, and gave a site one lease of a sixteenth of its window, or of 12.5 ms of `make_input`. That measures less than the known rate, so the window never grew.

## Fix

A plan's leases last until the next plan: see [supplying-sites.md](../../supplying-sites.md). `SupplyTest.ScatteredUnitsKeepARemoteSiteBusy` simulates it.

## Cost

A site can wait for up to one plan's interval of another site's `make_input`.
