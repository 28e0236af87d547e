# Send program is skipped if first host is down

Class: wrong answer. Found by: a trial (launchers).
Test: `tests/cases/bugs/clusters/send_program_is_skipped_if_first_host_is_down.sh`.

## Symptom

An ssh site has send_program = true and two hosts, of which the first is down. Its working directory still has an old
build of ./model. With CONTROL=1, the host that is down is the second.

Expected: the program is copied through the host that is up, or the run is refused.

Observed: nothing is copied, and no message says so. Every result is that of the old build, with exit status 0. Without
an old build, the whole site fails; a portable tarball is skipped in the same way.

## Cause

ChooseHost in src/launcher/ssh/deployment.cc tries only the first gateway host, and SiteDeployment::DeployPackages
returns silently if QuerySite fails.

## Fix

Up to five of the site's hosts are tried. If none answers, a site with `send_program` refuses the run, since it could
start an old build.

## Cost

A run does not start while a whole site with `send_program` is unreachable and lacks the current program.
