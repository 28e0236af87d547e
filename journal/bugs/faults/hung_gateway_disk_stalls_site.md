# Hung gateway disk stalls site

Class: crash or hang. Found by: a trial (known bugs).
Test: `tests/cases/bugs/faults/hung_gateway_disk_stalls_site.sh`.

## Symptom

Every sync of the gateways on a site's login host blocks, as on a file server that has stopped answering. The master
stays connected. A healthy node then replaces another, and needs the shared input.

Expected: all members are saved within 60 s; they take 8 s.

Observed: no further member is saved while the disk hangs, and the status says `running`. The job ends once the disk
answers.

## Cause

Suspected: the gateway serves shared files from the storage thread that waits for the sync, and the timeout of
ensemble/site/site_inputs.cc covers only spooled inputs.

## Fix

After 10 s without a finished read, a gateway requests shared chunks upstream until its disk answers. In the script, all
members were saved after 21 s.

## Cost

Chunks cross the link again meanwhile.
