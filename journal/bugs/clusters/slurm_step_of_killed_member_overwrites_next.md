# Slurm step of killed member overwrites next

Class: wrong answer. Found by: a trial (launchers).
Test: `tests/cases/bugs/clusters/slurm_step_of_killed_member_overwrites_next.sh`.

## Symptom

Each member of a Slurm site is `srun model.sh {x} {steps}`, which appends its cell to out.txt at each step. The first
member exceeds --timeout. With CONTROL=1, the members run the model without srun.

Expected: the first member fails, and each other result has only its own cell.

Observed: the model of the first member keeps running. It writes into the outputs of the following members, which are
saved with its values.

## Cause

The worker kills the member's descendants with SIGKILL, so srun cannot cancel its step, whose tasks are children of
slurmstepd. WorkerDirectories::ClearAttempt then reuses the directory for the next member.

## Fix

The reaper sends SIGTERM to `srun` and waits up to 2 s before it kills the descendants. After any kill, the directories
are removed, and the next attempt has other paths.

## Cost

None.
