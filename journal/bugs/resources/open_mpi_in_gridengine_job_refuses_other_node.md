# Open mpi in gridengine job refuses other node

Class: crash. Found by: comparison with the sources and manuals of the batch systems.
Test: `tests/cases/bugs/resources/open_mpi_in_gridengine_job_refuses_other_node.sh`.

## Symptom

`mpirun` starts no rank of a member that spans two Grid Engine jobs.

## Cause

Open MPI read the allocation of the first job, and refused other hosts.

## Fix

Such a member's variables turn off Open MPI's components for Grid Engine, PBS and LSF.

## Cost

None.
