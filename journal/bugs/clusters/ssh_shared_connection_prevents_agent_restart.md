# Ssh shared connection prevents agent restart

Class: crash or hang. Found by: a trial (launchers).
Test: `tests/cases/bugs/clusters/ssh_shared_connection_prevents_agent_restart.sh`.

## Symptom

The user's ssh configuration has `ControlMaster auto`. While the job runs, the user logs in to the site's host, so that
the session shares the connection of the job's ssh. Then the host's agent is killed. With CONTROL=1, nobody logs in.

Expected: a new agent starts the site's gateways and workers, and the job completes.

Observed: the agent is not restarted for as long as the other session lasts, and no message says why.

## Cause

An ssh that is a control master exits only after its last session. Supervisor::ManageLinks in
src/launcher/supervisor/supervisor.cc waits for the exit of ssh, even though the agent's stream has closed.

## Fix

The ssh of an agent gets -oControlMaster=no, before the options of ssh_command. It uses an existing control master, but
never becomes one.

## Cost

Without an existing control master, each ssh to a host authenticates by itself.
