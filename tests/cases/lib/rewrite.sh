# Preamble of the cases in which a cancelled second execution has truncated the file of a saved member.
source "$(dirname "${BASH_SOURCE[0]}")/barrier.sh"

command=(--config sites.toml --table table.csv -- sh model.sh '{x}')

# cancel_second_execution LINE runs 8 members, each of which opens peaks/X.txt, runs LINE, and writes that file. Site s1 is cut
# off and finishes a member, which s0 has started again. The job is cancelled once all are saved. CONTROL=1 does not cut the link.
cancel_second_execution() {
  mkdir peaks
  write_three_sites 1 1 0
  sed -i '1i reissue_timeout = "4s"' sites.toml
  write_table 8
  cat > model.sh <<SCRIPT
exec 3> $PWD/peaks/\$1.txt
if [ \$METACOMM_SITE = s1 ]; then
  touch $barrier_path.\$1
elif [ -e $barrier_path.\$1 ] && [ ! -e $barrier_path.repeated ]; then
  echo \$1 > $barrier_path.repeated
  while :; do sleep 0.1; done
fi
$1
sleep 1
echo \$1 >&3
printf %s \$1
SCRIPT
  start_job "${command[@]}"
  wait_until 30 has_ended_or_saved_at_all_sites || report_setup_error "a site has saved no result within 30 s"
  if ! is_control; then
    metacomm testbed cut out s1 > /dev/null || report_setup_error "the link was not cut"
    wait_until 40 test -e barrier.repeated || report_setup_error "site s0 has repeated no member of s1"
    metacomm testbed heal out s1 > /dev/null
  fi
  wait_for_saved_count out 8
  metacomm cancel out > /dev/null 2>&1
  wait_for_job
}

# report_empty_files ends the case after the resume. An error or a message about a unit's files passes.
report_empty_files() {
  local empty_count
  empty_count=$(find peaks -empty | wc -l)
  ((empty_count == 0)) && report_pass "all 8 saved members have complete files"
  ((exit_status != 0)) && report_pass "the resume has exit status $exit_status"
  grep -qiE 'incomplete|rewrit' stderr && report_pass "the resume warns: $(tail -n 1 stderr)"
  report_failure "exit status 0 without a warning; $empty_count of 8 saved members have an empty file"
}
