# Killed cache writer ends run

Class: other. Found by: a trial (fixes of member files).
Test: `tests/cases/bugs/files/killed_cache_writer_ends_run.sh`.

## Symptom

Members share a cache. Under `flock`, the first one writes it and then creates a marker; all read it once the marker
exists. The member that writes it is killed halfway, and another one writes it again, completely. CONTROL=1 omits the
kill.

Expected: status 0, with every member saved, as with release 0.3.0. No member reads the partial cache.

Observed: status 2, "a unit has read grid.txt without writing it, and other units leave different contents there", and
each resume is refused too.

## Cause

FileRules::RecordWrite takes the killed attempt's partial file for contents that a unit has left, and
CompareWithEarlierUnit sets is_varying for good.

## Fix

Earlier contents count only if their writer has read them back, or another unit has read them.

## Cost

None known; not measured.
