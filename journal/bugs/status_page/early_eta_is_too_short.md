# Early ETA is too short

Class: other. Found by: tester, status page. It has no test yet.

## Symptom

For 30,000 flood members of 4 s on 16 workers, the ETA is 30 min to 2 h 7 min until about 110 are saved. The run takes 2 h 5 min.

## Cause

`predicted_unit_seconds` is 0.9 to 2.3 in that time.

## Fix

Open; not attempted.

## Cost

Unknown.
