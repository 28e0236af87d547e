# Copy replaces original results

Class: lost data. Found by: a trial (operator tools).
Test: `tests/cases/bugs/takeover/copy_replaces_original_results.sh`.

## Symptom

A job with replicas has finished in ./out. The user copies it to ./variant, and runs another model there with
--recompute. Later the original command is repeated on ./out, which nobody has touched.

Expected: ./out keeps its results. The run on the copy may be refused, or get its own replicas.

Observed: the original command is refused with status 2, and has by then replaced the log in ./out by that of the copy.
The export of ./out fails, and no command brings its results back. A backup that is restored after a mistaken
--recompute is overwritten in the same way.

## Cause

RunSelector::SelectRunId in launcher/ownership/run_selection.cc gives a copy the run id of its log, so both directories
are the origin of the same replicas. LogReplicator::AdoptLatestLog takes ./out for a disk that was rolled back, and
copies the discarding generation before the master compares the command.

## Fix

job.json stores the path of the output directory. If another directory at that path, or at the one that the replicas
know, has the same run, this one is a copy. It gets a new job id, secret and credentials, and its own directories and
Slurm job names on other hosts. A copy that would share its job directory with the original is refused, unless --adopt
moves the run.

## Cost

A copy does not continue from the spools and checkpoints that the original has on other hosts. A copy at the same path
on a host that does not see the original is taken for a moved directory.
