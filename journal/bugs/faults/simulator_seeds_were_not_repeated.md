# Simulator seeds were not repeated

Class: other. Found by: a review (known bugs).
Test: `ensemble_simulator`.

## Symptom

K76. The large runs of seeds were not repeated after later fixes, and an audit's 9 failures in 114 histories have no
recorded causes.

## Cause

The audit's seeds are not on the list of known bugs, so those failures were not reproduced.

## Fix

19,000 new seeds pass: 3,000 from 5000000 before the scheduling fixes, 15,000 from 6000000, 6010000 and 6020000 at
7a53713d, and 1,000 from 7000000 after the last one. The simulator's recorded seeds are in the suite.

Seed 3149 failed, also at af048b6c: the origin stopped with status 3 although its log was complete. The fault was in the simulator.
Its agent compared the notice of the end with the log position of its last timer, while `LogHolder::HandleFrame` reads the
position first. The simulated agent now does so too (`ensemble_simulator_late_sync`).

## Cost

None.
