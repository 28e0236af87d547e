# Lost job directory blocks resume

Class: other. Found by: a trial (operator tools).
Test: `tests/cases/bugs/takeover/lost_job_directory_blocks_resume.sh`.

## Symptom

A cancelled job with an ssh site is restored from a backup that lacks job/, which has mode 0700 and holds the secret.
The log and run_id.json are intact, and the user repeats the command.

Expected: status 0, or a refusal that names job/ and a remedy.

Observed: status 2, "cannot reach the agent ... ssh exited with status 0", although ssh works. Every later run, also
with --adopt, does the same, until the run's directory is removed by hand on every host, with its replicas and spools.

## Cause

PrepareLaunch makes a new job id for the stored run id. Each host's SITE-RUNID/job has the old one, so WriteJobFiles in
launcher/agent/agent_daemon.cc throws, and the agent's message does not reach the supervisor. run_id.json has the old
job id until that launch overwrites it, and the replicas have all the job's files.

## Fix

A new job directory takes the job id from run_id.json, which the other hosts accept.

## Cost

None measured.
