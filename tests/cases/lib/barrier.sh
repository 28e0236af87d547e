# Preamble of the cases whose order of events must not depend on the machine's load. It replaces the usual preamble.
source "$(dirname "${BASH_SOURCE[0]}")/single_host.sh"

# Units test barrier_path, which exists after release_barrier. The observer ignores paths below /proc.
barrier_path=/proc/$$/cwd/barrier
release_barrier() { touch "$barrier_path"; }

# hold_unit UNIT_ID [SCRIPT] makes that member of SCRIPT, or ./model.sh, first wait for release_barrier. So the job cannot end.
hold_unit() {
  local script=${2:-model.sh}
  sed -i "$(grep -nvm 1 '^#' "$script" | cut -d: -f1)i \\
until [ \$METACOMM_UNIT_ID != $1 ] || [ -e $barrier_path ]; do sleep 0.1; done" "$script"
}

# format_site_wait SITE prints a line by which members wait until SITE has begun one, so that a slow start leaves it some.
format_site_wait() {
  echo "[ \$METACOMM_SITE != $1 ] || touch $barrier_path.$1; until [ -e $barrier_path.$1 ]; do sleep 0.1; done"
}

# write_blocking_model LINE writes ./model.sh X, which runs LINE. For X above 10, it first waits for release_barrier.
write_blocking_model() {
  printf '%s\n' "sleep 0.2; until [ \$1 -le 10 ] || [ -e $barrier_path ]; do sleep 0.1; done" "$1" > model.sh
}

# write_two_site_model LINE writes ./sites.toml, a table of 60 rows, and model.sh, which runs LINE, in the working
# directories of both sites: . and ./away_project. A member takes 1 s longer until release_barrier.
write_two_site_model() {
  mkdir away_project
  write_ssh_site "working_directory = \"$PWD/away_project\""
  sed -i '1i order = "id"' sites.toml
  write_table 60
  printf '%s\n' "sleep 0.1; [ -e $barrier_path ] || sleep 1" "$1" | tee model.sh > away_project/model.sh
}
has_ended_or_saved_at_all_sites() {
  ! is_job_running $job_pid || has_status out "sum(site['saved_count'] > 0 for site in status['sites']) == 2"
}
# run_two_site_job ARGUMENT... runs the job of write_two_site_model, and sets exit_status. It calls release_barrier once
# both sites have saved a result, so that a site with a slow start still gets units.
run_two_site_job() {
  start_job --config sites.toml --table table.csv "$@"
  wait_until $hang_timeout has_ended_or_saved_at_all_sites
  release_barrier
  wait_for_job
  ((exit_status <= 2)) || require_success "the run"
}
# waive_impossible_check ARGUMENT... follows the remedy if the job has ended because a site could not be checked. It resumes the
# job with those arguments, and requires that no further result is needed.
waive_impossible_check() {
  ((exit_status == 2)) && grep -q 'was not checked.*result_tolerance = inf' stderr || return 0
  local saved_count
  saved_count=$(count_saved_rows out)
  sed -i '1i result_tolerance = inf' sites.toml
  resume_job $hang_timeout "$@"
  (($(count_saved_rows out) == saved_count)) || report_failure "only $saved_count results were saved before the waiver"
}
# run_job_with_site_files PATTERNS ARGUMENT... is run_two_site_job with those words in `site_files`. Before that, it requires
# that the job without this line is refused, and that no result of the second site is saved.
run_job_with_site_files() {
  local patterns
  if ! is_control; then
    run_two_site_job "${@:2}"
    ((exit_status == 2)) && grep -q 'site_files = \[' stderr ||
      report_failure "exit status $exit_status without site_files: $(tail -n 1 stderr)"
    has_status out "status['sites'][1]['saved_count'] == 0" || report_failure "the undeclared site has saved a result"
    rm -r out barrier
  fi
  read -ra patterns <<< "$1"
  declare_paths site_files "${patterns[@]}"
  run_two_site_job "${@:2}"
}
