# Mpiexec ignores failed output write

Class: lost data. Found by: a trial (clients and connectors).
Test: `tests/cases/bugs/mpi/mpiexec_ignores_failed_output_write.sh`.

## Symptom

`mpiexec.metacomm -n 2 ./model > result.txt` runs while the disk of result.txt is full. /dev/full stands for that disk.
Rank 0 prints the answer, and checks fflush.

Expected: a nonzero status, or a message.

Observed: status 0 and no message. The answer is lost: the only other copy was in the temporary directory of mpiexec.

## Cause

The ranks write to pipes, so they see no error. `run` copies logs/stdout.log to its own standard output
(launcher/supervisor/console.cc), and ignores a failed write.

## Fix

The launcher records any failed write to its standard output. mpiexec stops the job, and `metacomm run` lets it finish
and names the log file. Both print the error and have a nonzero status. A closed pipe is treated as before.

## Cost

None measured.
