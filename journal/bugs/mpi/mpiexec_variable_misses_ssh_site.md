# Mpiexec variable misses ssh site

Class: wrong answer. Found by: a trial (clients and connectors).
Test: `tests/cases/bugs/mpi/mpiexec_variable_misses_ssh_site.sh`.

## Symptom

`mpiexec.metacomm --config sites.toml -genv RAIN_SCALE 2 ./model` runs an MPI program with one rank at an ssh site. The
model takes 1 if the variable is not set. -env and -x behave alike.

Expected: every rank has the variable, as with MPICH and Open MPI, or the option is refused.

Observed: status 0 without a warning. Only the ranks on this host have it, so the sum over the ranks is 5 in place of 6.

## Cause

RunMpiexec (cli/launch/mpiexec.cc) applies -genv and -x, and the -env of a single program, with setenv in its own
process. ssh forwards no variables. Only with several programs is -env part of the ranks' command.

## Fix

The variables are in the job description, and every agent and Slurm task sets them.

## Cost

None measured.
