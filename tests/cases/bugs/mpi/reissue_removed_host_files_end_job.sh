#!/bin/bash
# Under [mpi_reissue], a worker is killed, and its host's site directory is removed while its next process starts, as by
# a purge of a scratch file system.
# Expected: status 0 and the right sum.
# CONTROL=1 does not remove the directory.
source "$(dirname "$0")/../../lib/hosts.sh"

compile_program "$cases_directory/programs/task_farm.c" farm
program=(sh -c 'echo $$ > "$HOME/pid"; if [ -e "$HOME/starts_slowly" ] && mkdir "$HOME/is_starting"; then sleep 0.5; fi; exec "$@"'
  sh "$work_directory/farm")
write_site ssh 127.0.0.{2,3,4}
printf '[mpi_reissue]\ntask_tags = [1]\nresult_tags = [2]\n' >> sites.toml
start_run 127.0.0.1
wait_until $hang_timeout grep -qs started 127.0.0.1.log || report_setup_error "the job has not started"
host_home=disks/127.0.0.4/home
touch $host_home/starts_slowly
kill -KILL "$(cat $host_home/pid)"
wait_until $hang_timeout test -e $host_home/is_starting || report_setup_error "the rank was not restarted on its host"
is_control || rm -rf $host_home/.metacomm
wait_for_exit $hang_timeout
[ $exit_status = 0 ] && grep -q sum=44850 127.0.0.1.log && report_pass "exit status 0, with the right sum"
report_failure "exit status $exit_status: $(tail -n 1 127.0.0.1.log)"
