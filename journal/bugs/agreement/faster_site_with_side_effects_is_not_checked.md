# Faster site with side effects is not checked

Class: wrong answer. Found by: a trial (revisions and the site check).
Test: `tests/cases/bugs/agreement/faster_site_with_side_effects_is_not_checked.sh`.

## Symptom

Each member writes its own report, so units have side effects. The second site has an outdated data file. It has
finished its members 30 s before the master's site saves its first one, as when there is one member for each worker. No
fault occurs. CONTROL=1 lets both sites take 3 s for a member.

Expected: status 2 and the site's name. Both sites' workers run until the end.

Observed: status 0 with the warning "was not checked, because units write files outside their private directories", and
the export mixes both sites' values.

## Cause

UpdateHeldUnits releases the held unit after 2 * GetStageTimeout(master_site), although the reference's first unit is
still running. The site sends no later batch, so no unsaved unit is left for the check.

## Fix

A held unit now waits for the reference while the master's site has workers. The script's first version could not pass:
its timeout was 58 s, and the master's site needed 80 s for its own unit and the held one. Its repetitions now take no
time.

## Cost

The run ends later by the executions of the check.
