#!/bin/bash
# A worker requests each task, and the task -N ends generation N.
# The worker is killed once.
# Expected: exit status 0 and correct results.
# CONTROL=1 kills no worker.
source "$(dirname "$0")/../../lib/mpi_generations.sh"

check_generations 21 'REQUESTS | NUMBERED_END'
