#!/bin/bash
# A worker requests each task, some tasks have no result, and rank 0 acknowledges each result.
# The worker is killed once.
# Expected: exit status 0 and correct results.
# CONTROL=1 kills no worker.
source "$(dirname "$0")/../../lib/mpi_generations.sh"

check_generations 9 'REQUESTS | FILTER | ACKNOWLEDGEMENTS | TAGGED_END'
