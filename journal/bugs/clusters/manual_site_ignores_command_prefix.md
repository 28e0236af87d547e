# Manual site ignores command prefix

Class: wrong answer. Found by: a trial (launchers).
Test: `tests/cases/bugs/clusters/manual_site_ignores_command_prefix.sh`.

## Symptom

A manual site has command_prefix = ["env", "SCALE=3"], and its host is started with `metacomm node`. The model
multiplies its cell by $SCALE, or by 1 without it. CONTROL=1 makes the launcher of the same site "ssh".

Expected: every result is 3 times its cell, or the configuration is refused.

Observed: the key is accepted and ignored. The results are computed without SCALE, and the exit status is 0.

## Cause

Only MakeSiteCommand in src/launcher/ssh/ssh_wrapper.cc applies the prefix. SitePlanner::MakeAgent gives a manual host
no relay command, and StartNode in src/launcher/supervisor/manual_start.cc never reads the key.

## Fix

`node`, `worker`, `master`, `gateway` and `replica` execute themselves again under a manual site's prefix.

## Cost

A script that applies a prefix itself, and must not apply it twice, needs `--no-command-prefix`.
