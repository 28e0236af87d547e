# Mpiexec output exceeds temporary directory

Class: lost data. Found by: a trial (clients and connectors).
Test: `tests/cases/bugs/mpi/mpiexec_output_exceeds_temporary_directory.sh`.

## Symptom

`mpiexec.metacomm -n 2 ./model > series.csv` prints 21 MB of results. The disk of series.csv has room, but $TMPDIR is a
file system of 8 MiB, which stands for a small or nearly full /tmp. It needs unshare.

Expected: series.csv has all 400,000 lines, or the status is nonzero.

Observed: status 0 and no message. series.csv ends after 8 MiB, within a line. Every write of rank 0 has succeeded.

## Cause

The output of the ranks passes through logs/stdout.log in a temporary directory, which keeps all of it. Supervisor
(launcher/supervisor/supervisor.cc, kOutput) ignores the result of WriteAll to that file. Under `metacomm run`, a full
disk of the output directory takes the same path.

## Fix

The supervisor ends an MPI job with status 1 and a message if it cannot write the program's standard output to its log.

## Cost

None measured.
