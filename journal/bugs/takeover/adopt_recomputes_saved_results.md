# Adopt recomputes saved results

Class: lost data. Found by: a trial (result log and takeover).
Test: `tests/cases/bugs/takeover/adopt_recomputes_saved_results.sh`.

## Symptom

The head node, which is the first of four `hosts` and has the output directory, is lost. A replica takes over and
finishes the job. The user removes the dead host from the configuration, and repeats the command with --adopt on the
host that ran the master last.

Expected: the output directory gets the saved results, or the command is refused.

Observed: status 0 and no message. It adopts the run's id with an empty log, and computes every unit again, although
three hosts have the complete log.

## Cause

Each launch derives the holders from the configuration and the local host name again (ParseReplicas in
launcher/config/config.cc, PrepareJobDirectory), and a host looks for its log only under its new index, in replicas/R.
The list has shifted by one, so every holder is empty, and MayRestartVoting takes that for a new run. The gateways'
directories, whose commit point would show the loss, are named by index too. FindRunToAdopt has seen the logs, but
passes on only the run's id.

## Fix

The job description stores the hosts of replicas and gateways, and `KeepStoredIndices` gives each host of the next
configuration the index that it had. The index of a removed host goes to a new one, or stays unused and counts as a lost
disk. --adopt takes the description from the replicas.

## Cost

None.
