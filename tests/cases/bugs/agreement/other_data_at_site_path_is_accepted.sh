#!/bin/bash
# Each site has its copy of the data at its own path, which $DATA_DIRECTORY names. One copy has an outdated channel
# capacity, which limits the flow of every member but the first.
# Expected: every result is that of the master's data, or the job has a nonzero status.
# CONTROL=1 gives both sites the same data.
# shellcheck disable=SC2016 # The model and awk expand their variables.
source "$(dirname "$0")/../../lib/barrier.sh"

write_two_site_model 'capacity=$(cat "$DATA_DIRECTORY/capacity.txt"); printf $(($1 < capacity ? $1 : capacity))'
# The ssh site starts after the master's site has saved unit 0, which is then the reference unit.
sed -i "1a until metacomm export $PWD/out 2> /dev/null | grep -q ,saved,; do sleep 0.2; done < /dev/null" mock_ssh
mkdir lustre gpfs
echo 100 | tee lustre/capacity.txt > gpfs/capacity.txt
is_control || echo 1 > gpfs/capacity.txt
export DATA_DIRECTORY=$PWD/lustre
echo "command_prefix = [\"env\", \"DATA_DIRECTORY=$PWD/gpfs\"]" >> sites.toml
run_two_site_job -- sh model.sh '{x}'
report_job_outcome '$4 == $3' "come from the other site's capacity.txt"
