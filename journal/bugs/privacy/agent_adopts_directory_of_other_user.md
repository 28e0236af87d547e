# Agent adopts directory of other user

Class: security. Found by: a trial (shared hosts).
Test: `tests/cases/bugs/privacy/agent_adopts_directory_of_other_user.sh`.

## Symptom

A site has `directory = "/tmp"`, for node-local storage. The job is cancelled, and the node's /tmp is purged. Another
user then owns a directory with the same name, /tmp/b-RUN_ID, which `ls /tmp` and `ps` had shown. It is writable for
all, and its cache has a file with the name, size and time of the shared input, but another number. The job is resumed.

Expected: the agent refuses the directory or uses another. No saved result has the other user's number.

Observed: the agent puts the job's secret and TLS key below the other user's directory. The members read that user's
file, and their results are saved with status 0 and no warning.

## Cause

PinAgentDirectory in launcher/agent/agent_daemon.cc calls create_directories, and checks neither the owner nor the mode
of an existing directory. FileCache::IsIntact trusts a file's size and time.

## Fix

An agent refuses a directory, or a link in its place, that another user owns. Queries for stored runs skip such
directories.

## Cost

None measured.
