# Old release at site is reported as ssh failure

Class: other. Found by: a trial (operator tools).
Test: `tests/cases/bugs/clusters/old_release_at_site_is_reported_as_ssh_failure.sh`.

## Symptom

The master's host is upgraded, and an ssh site still has release 0.2.0.

Expected: status 2 with "the host has another version of metacomm", or another message that names the release.

Observed: `run` and `preflight` say only "cannot reach the agent ... ssh exited with status 0". The old agent has
accepted the connection, and dies on the start request with "malformed data", in a log on that host.

## Cause

StartRequest has changed since 0.2.0, but the version in launcher/agent/agent_protocol.cc has not. DeployToSites
compares the releases only if a portable tarball is present.

## Fix

The agent protocol has version 3, so the greeting of an earlier release is reported as another version.

## Cost

Every host needs this release.
