# Preamble of the table cases. They encode one rule: under default settings a member gets the right value, or the
# run is refused with status 2, or the member fails with a message that names the cause. A warning is not enough.
# Where the input has one clear meaning, only the right value passes.
source "$(dirname "${BASH_SOURCE[0]}")/common.sh"

findings=()
# add_finding MESSAGE records a violated expectation. report_findings ends the case, which fails if there is any.
add_finding() { findings+=("$*"); }
report_findings() {
  [ ${#findings[@]} = 0 ] && report_pass "every expectation holds"
  report_failure "$(printf '%s; ' "${findings[@]}" | tr '\n' ' ' | sed 's/; $//')"
}

require_commands() {
  local name
  for name; do command -v "$name" > /dev/null || report_setup_error "$name is not in PATH"; done
}

# run_table ARGUMENT... runs ./table.csv in a new directory ./out. The default table has one member.
printf 'x\n1\n' > table.csv
run_table() { run_job $hang_timeout --table table.csv "$@"; }

# check_outcome LABEL FIELD EXPECTED [CAUSE_PATTERN] adds a finding unless the last run obeys the rule.
# EXPECTED has each member's values of FIELD, with "|" between members; it is "none" if no value is right.
# CAUSE_PATTERN is a regular expression for the message of a refusal or a failed member. Without it, neither passes.
check_outcome() {
  local problem
  problem=$("$python" "$library_directory/check_outcome.py" "$exit_status" "${@:2}") ||
    report_setup_error "check_outcome.py failed for $1"
  [ -z "$problem" ] || add_finding "$1: $problem"
}

# check_text_output LABEL TEXT KEYS EXPECTED [CAUSE_PATTERN] checks a member that writes the printf format TEXT,
# declared with the --output-column keys KEYS, such as ",column=2".
check_text_output() {
  printf -- "$2" > model_output
  run_table --workers 1 --require-finite --output-column "v=result.txt$3" -- cp "$PWD/model_output" result.txt
  check_outcome "$1" v "${@:4}"
}

# check_array_output LABEL FILE KEYS EXPECTED [CAUSE_PATTERN] is the same for --output-array and a copy of FILE.
check_array_output() {
  run_table --workers 1 --require-finite --output-array "v=result.bin$3" -- cp "$PWD/$2" result.bin
  check_outcome "$1" v "${@:4}"
}

# start_table ARGUMENT... is run_table in the background. wait_for_table waits for it, and sets exit_status.
start_table() {
  rm -rf out
  timeout -k 5 $hang_timeout metacomm run --quiet --output out --table table.csv "$@" > stdout 2> stderr &
  run_pid=$!
}
wait_for_table() { wait "$run_pid"; exit_status=$?; }

# get_memory_kb PID KEY prints a value of /proc/PID/status, such as RssAnon.
get_memory_kb() { awk -v key="$2:" '$1 == key { print $2 }' "/proc/$1/status"; }

# terminate_recorded_processes FILE kills the processes of FILE that still run with this case's directory as an
# argument. FILE has one process id per line.
terminate_recorded_processes() {
  local pid
  for pid in $(cat "$1"); do
    ! grep -qsF "$work_directory" "/proc/$pid/cmdline" || kill -KILL "$pid"
  done
}
