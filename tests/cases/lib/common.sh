# Preamble of every case. Source it after the comment that states the expected behaviour:
#   source "$(dirname "$0")/../../lib/common.sh"
# The case then runs in an empty temporary directory, and must end by calling one of the report_* functions.
# The commands metacomm and mpicc.metacomm come from PATH. KEEP=1 preserves the temporary directory.
set -u
script_path=$(realpath "$0")
library_directory=$(dirname "$(realpath "${BASH_SOURCE[0]}")")
cases_directory=$(dirname "$library_directory")
python=$(PATH=/usr/bin:$PATH command -v python3)
work_directory=$(mktemp -d "${TMPDIR:-/tmp}/metacomm-case.XXXXXX") && cd "$work_directory" || exit 2

# The timeout in seconds of every wait whose duration the case does not assert. It only ends a case that hangs.
# Embedded programs read it from the environment.
export hang_timeout=240

# At exit, the jobs in ./out* and in output_directories are cancelled, and the shell's background jobs are
# terminated. Then release_resources is called, which a case may redefine.
release_resources() { :; }
output_directories=()
verdict_line="SETUP ERROR: the case ended without a verdict"
verdict_status=2

# Without -r, `jobs` also lists jobs that have exited. The kernel reuses their ids within seconds on a busy machine.
stop_processes() {
  local directory
  kill -CONT $(jobs -pr)
  for directory in "$work_directory"/out*/ "${output_directories[@]}"; do
    [ ! -d "$directory" ] || timeout -k 1 15 metacomm cancel "$directory"
  done
  kill $(jobs -pr)
  wait_until 5 has_no_background_jobs || kill -KILL $(jobs -pr)
}
has_no_background_jobs() { jobs > /dev/null; [ -z "$(jobs -pr)" ]; }
# is_job_running PID is for a background job of this shell. Unlike `kill -0`, it ignores a process that has reused the id.
is_job_running() { jobs > /dev/null; grep -qx "$1" <<< "$(jobs -pr)"; }
finish_case() {
  ((BASHPID == $$)) || exit  # A background process has the traps until its exec.
  trap '' INT TERM
  { stop_processes; release_resources; } > /dev/null 2>&1
  cd /
  if [ -n "${KEEP:-}" ]; then echo "work_directory: $work_directory"; else rm -rf "$work_directory" 2> /dev/null; fi
  echo "$verdict_line"
  exit "$verdict_status"
}
trap finish_case EXIT
trap 'report_setup_error "interrupted by a signal"' INT TERM

# report_* MESSAGE ends the case with status 0, 1 or 2, and makes MESSAGE its last line. Not for use in a subshell.
report_pass() { verdict_line="PASS: $*"; verdict_status=0; exit 0; }
report_failure() { verdict_line="FAIL: $*"; verdict_status=1; exit 1; }
report_setup_error() { verdict_line="SETUP ERROR: $*"; verdict_status=2; exit 2; }

# query_status DIRECTORY EXPRESSION prints a Python expression of `status`, the object of `metacomm status --json`.
query_status() {
  metacomm status "$1" --json 2> /dev/null |
    "$python" -c "import json, sys; status = json.load(sys.stdin); print($2)" 2> /dev/null
}
# has_status DIRECTORY EXPRESSION succeeds if the expression is true.
has_status() { [ "$(query_status "$1" "bool($2)")" = True ]; }
# list_pids DIRECTORY CONDITION prints the ids of the job's processes for which the condition on `process` is true.
list_pids() { query_status "$1" "*[process['pid'] for process in status['processes'] if $2]"; }

# wait_until SECONDS COMMAND... repeats COMMAND until it succeeds, and returns 1 after the timeout.
wait_until() {
  local deadline=$((SECONDS + $1))
  shift
  until "$@"; do
    [ $SECONDS -lt $deadline ] || return 1
    sleep 0.1
  done
}

# run_job SECONDS ARGUMENT... runs `metacomm run --quiet --output out ARGUMENT...` in a new directory ./out.
# It writes ./stdout and ./stderr, and sets elapsed_ms and exit_status, which is 124 after the timeout.
run_job() { rm -rf out; resume_job "$@"; }
# resume_job SECONDS ARGUMENT... is run_job without the removal of ./out.
resume_job() {
  local start_ms=$(date +%s%3N)
  timeout -k 5 "$1" metacomm run --quiet --output out "${@:2}" > stdout 2> stderr
  exit_status=$?
  elapsed_ms=$(($(date +%s%3N) - start_ms))
}

# compile_program SOURCE EXECUTABLE [OPTION...] compiles a C program against metacomm.
compile_program() {
  mpicc.metacomm -O2 -I "$cases_directory/programs" "$1" -o "$2" "${@:3}" || report_setup_error "$1 does not compile"
}
# compile_scaled_model builds ./model, whose usage is in programs/scaled_model.c.
compile_scaled_model() { compile_program "$cases_directory/programs/scaled_model.c" model; }

# count_saved_rows DIRECTORY [CONDITION] prints how many saved rows of `metacomm export` satisfy an awk condition.
count_saved_rows() {
  metacomm export "$1" 2> /dev/null | awk -F, '$2 == "saved" && ('"${2:-1}"') { ++count } END { print count + 0 }'
}
# count_correct_values DIRECTORY SCALE prints how many saved values equal SCALE * (unit_id + 1).
count_correct_values() { count_saved_rows "$1" "\$3 == $2 * (\$1 + 1)"; }
# count_wrong_values DIRECTORY SCALE prints how many do not.
count_wrong_values() { count_saved_rows "$1" "\$3 != $2 * (\$1 + 1)"; }

# wait_for_saved_count DIRECTORY COUNT reports a setup error unless COUNT units are saved within hang_timeout.
wait_for_saved_count() {
  wait_until $hang_timeout has_status "$1" "status['saved_count'] >= $2" ||
    report_setup_error "$2 units were not saved within $hang_timeout s"
}
# kill_master DIRECTORY sends SIGKILL to the job's master.
kill_master() {
  kill -KILL $(list_pids "$1" "process['role'] == 'master'") || report_setup_error "the job in $1 has no master"
}

# write_three_sites WORKER_COUNT WORKER_COUNT WORKER_COUNT writes ./sites.toml: s0, s1 and s2, with links of 20 Mb/s
# and 80 ms. The master is at s0.
write_three_sites() {
  printf '[[site]]\nname = "%s"\nworkers = %d\n' s0 "$1" s1 "$2" s2 "$3" > sites.toml
  printf '[[link]]\nsites = ["%s", "%s"]\nemulate = { bandwidth = "20Mbit/s", delay = "80ms" }\n' \
    s0 s1 s0 s2 s1 s2 >> sites.toml
}

# write_mock_ssh writes ./mock_ssh, an ssh_command that runs the remote command on this host.
write_mock_ssh() {
  printf '#!/bin/sh\nfor command; do :; done\nexec sh -c "$command"\n' > mock_ssh
  chmod +x mock_ssh
}

# choose_first_port prints the first of 50 consecutive ports on which nothing listens, below the ephemeral range.
# It reserves the port after them, so that a concurrent case does not choose them before they are bound.
choose_first_port() {
  "$python" - <<'PYTHON'
import random, socket

def is_port_free(port):
    with socket.socket() as probe:
        try:
            probe.bind(("127.0.0.1", port))
        except OSError:
            return False
    return True

def reserve_port(port):
    """Leaves `port` in TIME_WAIT, so that this call fails in every process for 60 s."""
    with socket.socket() as listener, socket.socket() as client:
        try:
            listener.bind(("127.0.0.1", port))
            listener.listen()
        except OSError:
            return False
        if client.connect_ex(("127.0.0.1", port)) == 0:
            listener.accept()[0].close()
    return True

candidates = random.sample(range(10000, 32000, 51), 100)
print(next(first for first in candidates if reserve_port(first + 50) and all(map(is_port_free, range(first, first + 50)))))
PYTHON
}

command -v metacomm > /dev/null || report_setup_error "metacomm is not in PATH"
