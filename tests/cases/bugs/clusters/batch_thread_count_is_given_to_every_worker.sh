#!/bin/bash
# Promise: a member gets cores_per_worker threads unless the user has set OMP_NUM_THREADS (docs/configuration.md), also
# in a script for another batch system (docs/batch-systems.md).
# Trigger: HTCondor sets OMP_NUM_THREADS to the processors of the whole job, here 4, and the script starts 4 workers.
# Expected: each member has 1 thread, not 4. The variables are those of a job of HTCondor 23.9 with request_cpus = 4.
# CONTROL=1 leaves out the thread counts.
source "$(dirname "$0")/../../lib/real_files.sh"

mkdir slot
printf 'Cpus = 4\nMemory = 4096\n' > slot/.machine.ad
printf 'ClusterId = 7\nProcId = 0\nRequestCpus = 4\n' > slot/.job.ad
check_added_worker_threads BATCH_SYSTEM=HTCondor _CONDOR_SLOT=slot1_1 _CONDOR_SCRATCH_DIR="$PWD/slot" \
  _CONDOR_MACHINE_AD="$PWD/slot/.machine.ad" _CONDOR_JOB_AD="$PWD/slot/.job.ad" \
  $(select_variant "$(echo {OMP,OPENBLAS,MKL,NUMEXPR,JULIA}_NUM_THREADS=4 OMP_THREAD_LIMIT=4)" "")
report_findings
