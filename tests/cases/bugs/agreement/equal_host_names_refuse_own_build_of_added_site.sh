#!/bin/bash
# Two clusters share no file system, but have equal node names and home paths, as node001 and /home/USER often are. Each has its
# own, correct build of the model. The user builds the second one after the job has begun, and resumes with that site.
# Expected: the second site is checked and agrees, and the status is 0.
# CONTROL=1 builds it before the job begins.
source "$(dirname "$0")/../../lib/serial.sh"

cat > model.c <<'C'
#include <stdio.h>
#include <unistd.h>
int main(int argument_count, char** arguments) { usleep(100000), printf("%s.5\n", arguments[1]); }
C
mkdir project away_project
cc model.c -o project/model
[ -z "${CONTROL:-}" ] || cc -O2 model.c -o away_project/model
echo "$PWD/project/model \$1" > run.sh
write_table 100
arguments=(--config sites.toml --table table.csv -- sh run.sh '{x}')
# add_site NAME SSH_COMMAND
add_site() {
  printf '%s\n' '[[site]]' "name = '$1'" 'launcher = "ssh"' 'hosts = ["127.0.0.1"]' "ssh_command = ['$PWD/$2']" \
    "directory = '$PWD/$1'" "first_port = $(choose_first_port)" >> sites.toml
}
write_mock_ssh
add_site home mock_ssh
resume_job $hang_timeout "${arguments[@]}" &
wait_for_saved_count out 3
metacomm cancel out > /dev/null || report_setup_error "cancel failed"
wait

[ -n "${CONTROL:-}" ] || cc -O2 model.c -o away_project/model
add_site away away_ssh
cat > away_ssh <<SH
#!/bin/sh
for command; do :; done
exec unshare $([ $EUID = 0 ] || echo --map-root-user) --mount sh -c "mount --bind $PWD/away_project $PWD/project || exit 255; \$command"
SH
chmod +x away_ssh
resume_job $hang_timeout "${arguments[@]}"
((exit_status == 2)) && report_failure "exit status 2: $(grep -m 1 project/model stderr)"
require_success "the resume"
report_pass "the second site is accepted"
