# Preamble of the cases in which a second execution has truncated the file of a member whose first result then arrives.
source "$(dirname "${BASH_SOURCE[0]}")/barrier.sh"

command=(--config sites.toml --table table.csv -- sh model.sh '{x}')

# start_second_execution LINE starts 8 members, each of which opens peaks/X.txt, runs LINE, and writes its result there. Site s1 is
# cut off and finishes a member, which s0 then starts again. That execution waits for release_barrier, as do the later ones of the
# member. It returns once the link is back and s1 has delivered its results. CONTROL=1 does not cut the link.
start_second_execution() {
  mkdir peaks
  write_three_sites 1 1 0
  sed -i '1i reissue_timeout = "4s"' sites.toml
  write_table 8
  cat > model.sh <<SCRIPT
compute() { head -c 2000000 /dev/zero | cksum > /dev/null; sleep 0.05; }
if grep -qsx \$1 $barrier_path.repeated; then until [ -e $barrier_path ]; do compute; done; fi
# A site's later members wait for the cut, so that s1 has one to finish during it.
if ! mkdir $barrier_path.first.\$METACOMM_SITE 2> /dev/null; then
  until [ -e $barrier_path.cut ]; do touch $barrier_path.waiting.\$METACOMM_SITE; compute; done
fi
exec 3> $PWD/peaks/\$1.txt
if [ \$METACOMM_SITE = s0 ] && [ -e $barrier_path.\$1 ] && [ ! -e $barrier_path.repeated ]; then
  echo \$1 > $barrier_path.repeated
  until [ -e $barrier_path ]; do compute; done
fi
$1
sleep 1
printf %s-%s \$1 \$METACOMM_SITE | tee /dev/fd/3
[ \$METACOMM_SITE = s0 ] || touch $barrier_path.\$1
SCRIPT
  is_control && touch barrier.cut
  start_job "${command[@]}"
  wait_until $hang_timeout has_ended_or_saved_at_all_sites || report_setup_error "a site has saved no result within $hang_timeout s"
  is_control && return
  wait_until $hang_timeout test -e barrier.waiting.s1 || report_setup_error "site s1 has started no second member"
  metacomm testbed cut out s1 > /dev/null || report_setup_error "the link was not cut"
  touch barrier.cut
  wait_until $hang_timeout test -e barrier.repeated || report_setup_error "site s0 has repeated no member of s1"
  metacomm testbed heal out s1 > /dev/null
  wait_until $hang_timeout has_status out "status['saved_count'] >= 7 and status['sites'][1]['state'] == 'connected' and \
    status['sites'][1]['backlog_count'] == 0" || report_setup_error "site s1 has not delivered its results"
  require_complete_files "during the second execution"
}

# cancel_second_execution LINE also cancels the job, and calls release_barrier.
cancel_second_execution() {
  start_second_execution "$1"
  metacomm cancel out > /dev/null 2>&1
  wait_for_job
  require_complete_files "after the cancellation"
  release_barrier
}

# require_complete_files WHEN fails the case unless the file of each saved member has that member's result.
require_complete_files() {
  local result
  for result in $(metacomm export out 2> /dev/null | grep ',saved,' | grep -oE '[0-9]+-s[01]'); do
    [ "$(cat "peaks/${result%-*}.txt")" = "$result" ] ||
      report_failure "$1, the file of the saved result $result has '$(cat "peaks/${result%-*}.txt")'"
  done
}

# report_complete_files ends the case after the last run.
report_complete_files() {
  ((exit_status == 0)) || report_failure "exit status $exit_status: $(tail -n 1 stderr)"
  require_complete_files "at the end"
  (($(metacomm export out 2> /dev/null | grep -cE ',saved,.*[0-9]-s[01]') == 8)) || report_failure "a member has no result"
  report_pass "all 8 saved members have the files of their saved executions"
}
