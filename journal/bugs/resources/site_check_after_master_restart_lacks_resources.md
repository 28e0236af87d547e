# Site check after master restart lacks resources

Class: false refusal. Found by: a trial (stores and studies).
Test: `tests/cases/bugs/resources/site_check_after_master_restart_lacks_resources.sh`.

## Symptom

A study's members have `cores = 4`, and their result depends on their thread count. The master is restarted, and the
second site, which has the same model and one harmless variable, then ends its first row. Its check repeats a saved
member without the member's cores. So the correct site seems to differ, and the run ends with status 2.

## Cause

A new master knew the classes of open units only.

## Fix

Each reference of a study declares its resource class, also at a new master.

## Cost

None.
