#!/bin/bash
# A worker polls with MPI_ANY_TAG for the acknowledgement of each result, and the task -1 and a barrier end each generation.
# The worker is killed once.
# Expected: exit status 0 and correct results.
# CONTROL=1 kills no worker.
source "$(dirname "$0")/../../lib/mpi_generations.sh"

check_generations 20 'ACKNOWLEDGEMENTS | POLLING | WILDCARD | BARRIERS'
