# Hang at cut off site truncates file

Class: lost data. Found by: work on the code (sites).
Test: `tests/cases/bugs/faults/hang_at_cut_off_site_truncates_file.sh`.

## Symptom

Members write their files in place to a shared directory. A cut-off site truncates the file of a member that another
site has saved, and then hangs or is lost. The file stays empty, with status 0.

## Cause

The master cannot learn which units a site has begun since its cut.

## Fix

The saved execution leaves a [token](../../fences.md) in the file system, which holds the late one before its first mutation.

In release 0.4.0: open. The master sees the same silence from a site that is lost and from one that still writes to a shared file system. The
first needs its units run elsewhere, and the second must not have that.

| Attempt | Outcome |
|---|---|
| With side effects, copy no unit of an unreachable site before its leases expire | Built, and undone. This script, `job_end_truncates_file_at_cut_off_site` and `hung_member_at_cut_off_site_blocks_job_end` no longer save all members during the cut. Every job whose members leave a file would wait for `site_autonomy`, 12 hours, after the loss of a site, even if no file system is shared. |
| A cut-off site stops units with side effects | Not built. It cannot tell a cut from an outage of the master, and must compute through both. |
| The observer of a cut-off site delays each truncation of a file that has changed since the cut | Not built. It needs the time of the cut in every worker, compares the clocks of two sites, and does not cover unobserved sites. |

To avoid it: write under a temporary name and rename, or use `--output-file`.

## Cost

None.
