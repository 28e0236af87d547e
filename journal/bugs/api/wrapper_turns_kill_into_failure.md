# Wrapper turns kill into failure

Class: other. Found by: a trial (core).
Test: `tests/cases/bugs/api/wrapper_turns_kill_into_failure.sh`.

## Symptom

A C program is started by a shell script that sets a limit first, and has no `exec`. The process that runs unit 2 gets
SIGKILL from outside three times, as from an operator or the kernel's OOM killer. With max_attempts = 1, one kill is
enough.

Expected: the fourth attempt saves the unit, and the status is 0.

Observed: status 1; the good unit is saved as failed, "the worker exited with status 137".

## Cause

The agent sees only the shell's exit status 128 + 9. NodeAgent::ReportExitToGateways copies it to the ExitNotice, whose
IsCrash tests only `signal`. WasKilled (launcher/agent/restart_policy.cc) has the same gap for a master. By the code,
the gateway also deletes the checkpoint of the unit after one such kill (gateway/server/ensemble_service.cc).

## Fix

ExitNotice::IsCrash takes an exit status of 128 plus a termination signal for that signal. A master behind such a
wrapper is still not restarted if it is killed after its last result.

## Cost

A unit that itself exits with such a status fails after 12 attempts instead of 3.
