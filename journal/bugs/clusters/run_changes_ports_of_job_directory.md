# Run changes ports of job directory

Class: crash or hang. Found by: a trial (operator tools).
Test: `tests/cases/bugs/clusters/run_changes_ports_of_job_directory.sh`.

## Symptom

A mix of launchers as in docs/manual-starts.md: the master's site is local and has an `address`, and a second site is
manual. After `metacomm init`, the manual host runs `node --job job`, and the master's host `run --job job`.

Expected: the manual site connects, and computes the units.

Observed: it never connects, and the job waits. `worker --job metacomm-job` beside `run --job metacomm-job`, with the
configuration that `init` writes, never connects either, and prints nothing.

## Cause

PrepareLaunch in launcher/supervisor/run.cc calls PrepareJobDirectory on the copy in the output directory, which
reserves other free ports for every local site than `init` has written into job/job.json.

## Fix

With --job, the gateways of a site without first_port keep the ports of that directory. A job without a manual site
takes free ports instead if another run or program has them.

## Cost

None measured.
