# Hung disk after reboots stalls job

Class: crash or hang. Found by: work on the code (host histories).
Test: `tests/history/hosts`, seed 31488, and `InputSpoolTest.DropsTheInputsOnAHungDiskOnlyIfTheyCanBeReplaced`.

## Symptom

K72. Both gateways were rebooted, the dispatcher's disk hung, and the job stalled.

## Cause

Reads of the recovered inputs waited behind a blocked sync.

## Fix

036b944 drops those inputs after 20 s. The unchanged seed passed in 32 s.

## Cost

None.
