# Preamble of the cases whose reference is a serial loop on one machine. Under default settings, a run must
# give the reference values or be refused. Python cases need a python3 with the metacomm wheel, NumPy, pandas and xarray.
source "$(dirname "${BASH_SOURCE[0]}")/common.sh"
unset PYTHONDONTWRITEBYTECODE

# write_table ROW_COUNT writes ./table.csv, whose column x has the values 1 to ROW_COUNT.
write_table() { (echo x; seq "$1") > table.csv; }

# require_success DESCRIPTION reports a setup error unless exit_status is 0.
require_success() {
  [ "$exit_status" = 0 ] || report_setup_error "$1 has exit status $exit_status: $(tail -n 1 stderr)"
}

# report_job_outcome CONDITION DESCRIPTION ends the case after run_job or resume_job. CONDITION is an awk condition
# that is true for a correct row of `metacomm export`. The exit statuses 1 and 2 count as a refusal.
report_job_outcome() {
  ((exit_status == 1 || exit_status == 2)) && report_pass "refused with exit status $exit_status: $(tail -n 1 stderr)"
  local row_count=$(count_saved_rows out) wrong_count=$(count_saved_rows out "!($1)")
  ((exit_status == 0 && row_count > 0 && wrong_count == 0)) && report_pass "all $row_count results are correct"
  report_failure "exit status $exit_status; $wrong_count of $row_count results $2"
}

# run_script ARGUMENT... runs ./script.py for at most script_timeout seconds, or hang_timeout.
# It writes ./stdout and ./stderr, and sets exit_status.
run_script() {
  python3 -c 'import importlib.util, sys; sys.exit(not all(map(importlib.util.find_spec, sys.argv[1:])))' \
    metacomm numpy pandas xarray || report_setup_error "python3 lacks metacomm, numpy, pandas or xarray"
  timeout -k 5 "${script_timeout:-$hang_timeout}" python3 script.py "$@" > stdout 2> stderr
  exit_status=$?
}

# is_script_refused succeeds if the script ended with an exception that metacomm raised.
is_script_refused() {
  ((exit_status == 1)) && grep -E '^  File ' stderr | grep -q '/metacomm/' &&
    grep -qE '^(metacomm\.errors\.(RefusedError|UnitsFailedError)|TypeError|ValueError): ' stderr
}
# get_exception_line prints the type and message of the script's last exception.
get_exception_line() { grep -E '^[A-Za-z_.]+(Error|Exception): ' stderr | tail -n 1 | cut -c 1-300; }

# report_script_outcome EXPECTED_OUTPUT DESCRIPTION ends the case after run_script. A refusal passes.
report_script_outcome() {
  is_script_refused && report_pass "refused: $(get_exception_line)"
  require_success "script.py"
  [ "$(cat stdout)" = "$1" ] && report_pass "the values equal those of a serial loop"
  report_failure "$2: expected $1, got $(cat stdout)"
}

# report_script_acceptance EXPECTED_OUTPUT DESCRIPTION is report_script_outcome for a job that must not be refused.
report_script_acceptance() {
  is_script_refused && report_failure "$2 is refused: $(get_exception_line)"
  report_script_outcome "$@"
}

# write_ssh_site [SETTING] writes ./sites.toml: a local site and an ssh site on loopback, with one worker each.
# Like ssh, ./mock_ssh forwards no environment variable. SETTING is a further TOML line for the ssh site.
write_ssh_site() {
  printf '#!/bin/sh\nfor command; do :; done\nexec env -i HOME="$HOME" PATH="$PATH" sh -c "$command"\n' > mock_ssh
  chmod +x mock_ssh
  cat > sites.toml <<TOML
[[site]]
name = "home"
workers = 1
[[site]]
name = "away"
workers = 1
launcher = "ssh"
hosts = ["127.0.0.1"]
ssh_command = ["$PWD/mock_ssh"]
directory = "$PWD/site_directory"
first_port = $(choose_first_port)
${1:-}
TOML
}

# compile_library SOURCE LIBRARY compiles a shared library that does not use metacomm.
compile_library() { cc -shared -fPIC -O1 "$1" -o "$2" || report_setup_error "$1 does not compile"; }
