# Preamble of the cases in which a cut-off site is about to damage the file of a member that another site has written.
source "$(dirname "${BASH_SOURCE[0]}")/single_host.sh"

# run_stale_execution CLEAR_COMMAND [REDIRECTION] runs 30 members, each of which runs CLEAR_COMMAND on peaks/X.txt, computes, and
# writes that file with REDIRECTION, by default ">".
# Site s1 is cut off during one member. It reaches CLEAR_COMMAND once s0 has saved that member, and then never ends.
# The first member at s0 keeps the job running until then.
# The case passes if every file is complete. CONTROL=1 does not cut the link.
run_stale_execution() {
  mkdir peaks
  write_three_sites 2 1 0
  sed -i '1i reissue_timeout = "3s"' sites.toml
  { echo x; seq 30; } > table.csv
  # The observer ignores paths below /proc.
  local marker=/proc/$$/cwd/marker
  cat > model.sh <<SCRIPT
compute() { head -c 4000000 /dev/zero | cksum > /dev/null; sleep 0.02; }
file=$PWD/peaks/\$1.txt
if [ \$METACOMM_SITE = s1 ] && [ -e $marker.slow ]; then
  touch $marker.started
  until [ -e $marker.saved ]; do compute; done
  touch $marker.reached
  $1
  touch $marker.cleared
  while :; do compute; done
fi
$1
[ -e $marker.slow ] || sleep 0.5
printf 'peak\\n%s\\n' \$1 ${2:->} \$file
if [ \$METACOMM_SITE = s0 ] && mkdir $marker.first 2> /dev/null; then
  # With a fixed output path, this member is not copied.
  echo > $PWD/first.txt
  until [ -e $marker.reached ]; do compute; done
  for _ in {1..40}; do [ -e $marker.cleared ] || compute; done
fi
SCRIPT
  timeout -k 5 $hang_timeout metacomm run --quiet --output out --config sites.toml --table table.csv -- bash model.sh '{x}' 2> stderr &
  local run_pid=$!
  if is_control; then
    touch marker.reached
  else
    wait_until $hang_timeout has_status out "status['sites'][1]['saved_count'] > 1" || report_setup_error "site s1 has saved no results"
    touch marker.slow
    wait_until $hang_timeout test -e marker.started || report_setup_error "site s1 runs no member"
    metacomm testbed cut out s1 > /dev/null || report_setup_error "the link was not cut"
    wait_until $hang_timeout has_status out "status['saved_count'] == 29" || report_setup_error "site s0 has not saved the members of s1"
    touch marker.saved
  fi
  wait "$run_pid" || report_failure "exit status $?: $(tail -n 1 stderr)"
  [ -e marker.reached ] || report_setup_error "site s1 has not continued after the cut"
  local file_count
  file_count=$(for x in {1..30}; do [ "$(cat "peaks/$x.txt" 2> /dev/null)" = "peak"$'\n'"$x" ] && echo; done | wc -l)
  ((file_count == 30)) && report_pass "all 30 saved members have complete files"
  report_failure "exit status 0; $(count_saved_rows out) members are saved, but $file_count have a complete file"
}

# build_truncator LENGTH builds ./clear FILE, which opens FILE with O_APPEND and calls ftruncate.
build_truncator() {
  cat > clear.c <<C
#include <stdio.h>
#include <unistd.h>
int main(int count, char** arguments) { return ftruncate(fileno(fopen(arguments[1], "a")), $1); }
C
  cc clear.c -o clear || report_setup_error "clear.c does not compile"
}
