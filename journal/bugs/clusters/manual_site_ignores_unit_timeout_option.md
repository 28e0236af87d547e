# Manual site ignores unit timeout option

Class: crash or hang. Found by: a trial (launchers).
Test: `tests/cases/bugs/clusters/manual_site_ignores_unit_timeout_option.sh`.

## Symptom

`metacomm run --job job --unit-timeout 1s` has a manual site, and one of four members hangs. With CONTROL=1, the
configuration has unit_timeout = "1s" instead.

Expected: the member fails after three attempts, and the run has exit status 1; or the option is refused.

Observed: the option is accepted, no attempt is ended, and the run hangs.

## Cause

AddJobOptions in src/cli/launch/run.cc stores the option only in the output directory's job.json. Manual hosts enforce
the timeout of their own copy, which `metacomm init` has written.

## Fix

With `--job` and a manual site, the option is refused by name, and the message names the setting.

## Cost

None.
