# Preflight ignores unreachable gateway host

Class: wrong answer. Found by: a trial (launchers).
Test: `tests/cases/bugs/clusters/preflight_ignores_unreachable_gateway_host.sh`.

## Symptom

An ssh site has two gateway_hosts that run no workers, and the second is down. With CONTROL=1, the host that is down is
one of `hosts` instead.

Expected: exit status 1.

Observed: "site lab: ok", with exit status 0, although the site has lost half of its gateways.

## Cause

FindConnectionProblems in src/launcher/preflight/preflight.cc counts only workers and links, and the supervisor's
"cannot reach the agent" is hidden by ConsoleLevel::kSilent.

## Fix

`TrialConnections` records what each status of the trial shows, and names each regular gateway that has never started,
with its host.

## Cost

None.
