# Master host hides copy on other host

Class: lost data. Found by: a trial (operator tools).
Test: `tests/cases/bugs/takeover/master_host_hides_copy_on_other_host.sh`.

## Symptom

With `master_host` in the configuration, a copy at the same path on another host is taken for the original. Its `retry`
and `limit` reach the replicas, and replace the original's results at its next run, with status 0.

## Cause

The location in `job.json` had `master_host` in place of the name of the host on which the launcher ran.

## Fix

`origin_host` is always that host's own name. The new key `master_host` has the configured name, for the comparison with
`replica_hosts`.

## Cost

None.
