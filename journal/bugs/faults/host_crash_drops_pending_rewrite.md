# Host crash drops pending rewrite

Class: lost data. Found by: a trial (site checks).
Test: `tests/cases/bugs/faults/host_crash_drops_pending_rewrite.sh`.

## Symptom

During a cut, site s0 starts a member again, which truncates its file, and then s1 delivers the member's result. The log
names the unfinished second execution, and `verify` warns. Then the worker and the gateway of s0 die together, as in a
host's crash. The next gateway reports no rewritten unit, so the master logs the execution as finished, and the job ends
with an empty file and no warning.

Expected: a complete file, or an error or a warning.

## Cause

The master takes a second execution for finished once no site reports it. A new dispatcher knows nothing of it.

## Fix

A [fence](../../fences.md) lets the second execution write only after the master has logged that it rejects the first result.

In release 0.4.0: Open; no code was tried. A site would have to report the success of such an execution. It is a form of
../faults/hang_at_cut_off_site_truncates_file.md. To avoid it: write under a temporary name and rename.

## Cost

None.
