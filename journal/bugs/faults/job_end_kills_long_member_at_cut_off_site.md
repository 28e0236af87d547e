# Job end kills long member at cut off site

Class: lost data. Found by: a trial (backups and rebuilds).
Test: `tests/cases/bugs/faults/job_end_kills_long_member_at_cut_off_site.sh`.

## Symptom

Each member writes its file to a directory that all sites share. A site is cut off, and another site saves its members.
The cut-off site is still computing one of them, which takes 14 s there, and has its file open when the job ends. The
attempt is killed as hung although it uses the processor, so the file of a saved member stays empty.

Expected: every saved member has a complete file, since the attempt neither hangs nor is lost.

## Cause

The first fix of faults/hung_member_at_cut_off_site_blocks_job_end ended every late attempt after the job's end.

## Fix

The saved execution leaves a [token](../../fences.md) in the file system, which holds the late one before its first mutation.

In release 0.4.0: Only an observed attempt that has overwritten or removed no shared file is ended while it computes.

## Cost

The job's end waits for an attempt that has opened an output and loops for ever, until `unit_timeout` or Ctrl-C.
