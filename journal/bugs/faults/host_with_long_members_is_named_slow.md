# Host with long members is named slow

Class: other. Found by: the basin study at its full size (K65).
Test: `tests/cases/bugs/faults/host_with_long_members_is_named_slow.sh`.

## Symptom

The status called 42 of 640 equal hosts slow, by up to 17 times, and suggested `metacomm exclude` for them.

## Cause

`SlowHostDetector` assumes that the hosts draw the units of a class at random. The scheduler chooses them by length: the longest start first, and short ones fill the end of an allocation.
In that run's log, the 8 hosts with the highest mean for a size of 2D member had 3 to 7 times the median host's. Each took its site's usual multiple of the rows' nominal times.
The larger factors are not in the members' durations. They may come from folds, which form one class whatever their size.

## Fix

Open, and not attempted. A duration must be compared with the unit's own prediction, and a fold needs one first.

## Cost

None.
