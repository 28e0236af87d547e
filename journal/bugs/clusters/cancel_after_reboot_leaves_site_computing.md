# Cancel after reboot leaves site computing

Class: wrong answer. Found by: the review of release 0.5.0.
Test: `tests/cases/bugs/clusters/cancel_after_reboot_leaves_site_computing.sh`.

## Symptom

Without replicas, `cancel` on a rebooted origin had status 0, and the sites computed on.

## Cause

It contacted no other host.

## Fix

If no supervisor has seen the end of a launch with other hosts, `cancel` starts one, which stops them and starts no process.

## Cost

A job with replicas whose holders have all rebooted is not covered, nor a run that 0.5.0 launched.
