#!/bin/bash
# A worker requests each task, some tasks have no result, and the task -1 ends each generation.
# The worker is killed once.
# Expected: exit status 0 and correct results.
# CONTROL=1 kills no worker.
source "$(dirname "$0")/../../lib/mpi_generations.sh"

check_generations 15 'REQUESTS | FILTER'
