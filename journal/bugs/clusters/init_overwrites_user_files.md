# Init overwrites user files

Class: lost data. Found by: a trial (operator tools).
Test: `tests/cases/bugs/clusters/init_overwrites_user_files.sh`.

## Symptom

The user gives `metacomm init --job .` in the project's directory, where the model has its own config.toml.

Expected: a refusal, or the model's file is unchanged.

Observed: status 0 and no warning. config.toml is replaced by metacomm's configuration, and the directory gets mode
0700. A file named `secret` would become the job's secret, however short or readable it is.

## Cause

PrepareJobDirectory in launcher/config/job_directory.cc takes any existing directory, also one that has files and no
job.json.

## Fix

`init` refuses a --job directory that has files other than the configuration, unless it is a job directory.

## Cost

`init --job .` in a directory with other files has status 2.
