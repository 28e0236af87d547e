# Preamble of the cases on one host. It replaces the usual preamble.
source "$(dirname "${BASH_SOURCE[0]}")/serial.sh"

is_control() { [ "${CONTROL:-}" = 1 ]; }

# write_local_site WORKER_COUNT [LINE...] writes ./sites.toml: one local site, after the top-level LINEs.
write_local_site() { printf '%s\n' "${@:2}" '[[site]]' 'name = "home"' "workers = $1" > sites.toml; }

# format_declaration SIDE_EFFECTS [INPUT] prints the `unobserved` setting.
format_declaration() { echo "unobserved = { inputs = [${2:+\"$2\"}], side_effects = $1 }"; }
# format_unobserved SIDE_EFFECTS [INPUT] prints the lines that replace the observer by that declaration.
format_unobserved() { echo 'observe = false'; format_declaration "$@"; }

# declare_paths KEY PATH... puts `KEY = ["PATH", ...]` at the top of ./sites.toml.
declare_paths() { sed -i "1i $1 = [$(printf '"%s", ' "${@:2}")]" sites.toml; }

# set_kernel_prefix sets kernel_prefix to a `command_prefix` line that gives a site the system calls of Linux 3.10.
# With CONTROL=1 the line is empty.
set_kernel_prefix() {
  cc "$cases_directory/programs/old_kernel.c" -o old_kernel && ./old_kernel true ||
    report_setup_error "the seccomp filter of old_kernel.c cannot be installed"
  kernel_prefix="command_prefix = [\"$PWD/old_kernel\"]"
  ! is_control || kernel_prefix=
}
# write_old_kernel_site WORKER_COUNT writes ./sites.toml: one local site with kernel_prefix.
write_old_kernel_site() { set_kernel_prefix; write_local_site "$1"; echo "$kernel_prefix" >> sites.toml; }

# start_job ARGUMENT... is resume_job in the background, for at most job_timeout seconds, or hang_timeout.
# wait_for_job sets exit_status.
start_job() {
  timeout -k 5 "${job_timeout:-$hang_timeout}" metacomm run --quiet --output out "$@" > stdout 2> stderr &
  job_pid=$!
}
wait_for_job() { wait $job_pid; exit_status=$?; }
# require_unsaved_units COUNT reports a setup error if fewer than COUNT units are left to compute.
require_unsaved_units() {
  has_status out "status['unit_count'] - status['saved_count'] >= $1" || report_setup_error "fewer than $1 units are left"
}
# cancel_job_after COUNT cancels the job of start_job once COUNT units are saved.
cancel_job_after() {
  wait_for_saved_count out "$1"
  metacomm cancel out > /dev/null 2>&1
  wait_for_job
  require_unsaved_units 1
}

# export_saved_rows FILE writes the saved rows of ./out to FILE.
export_saved_rows() { metacomm export out 2> /dev/null | awk -F, '$2 == "saved"' > "$1"; }
# count_replaced_rows OLD_FILE NEW_FILE prints how many rows of OLD_FILE are not in NEW_FILE.
count_replaced_rows() { grep -cvxFf "$2" "$1"; }

# compile_storage_model [OPTION...] builds ./model, and ./away_model in single precision, which gives a 9% higher value.
# Both take UNIT_COUNT MILLISECONDS [DIRECTORY]. With DIRECTORY, each unit also writes a report there.
compile_storage_model() {
  cat > model.c <<'C'
#include <metacomm.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  char** arguments = context;
  REAL storage = 0;
  for (int step = 0; step < 10000000; ++step) storage += (REAL)0.1;
  *(double*)result = storage;
  if (arguments[3]) {
    char path[4200];
    snprintf(path, sizeof path, "%s/%lu.txt", arguments[3], (unsigned long)unit_id);
    FILE* report = fopen(path, "w");
    if (!report || fputs("normal termination\n", report) < 0 || fclose(report) != 0) return 1;
  }
  usleep(1000 * atol(arguments[2]));
  return 0;
}
int main(int argc, char** argv) {
  return mc_run_ensemble(&(mc_ensemble){
      .unit_count = atol(argv[1]), .result_type = MPI_DOUBLE, .compute_result = compute_result, .context = argv});
}
C
  compile_program model.c model -DREAL=double
  compile_program model.c away_model -DREAL=float
}
report_storage_outcome() { report_job_outcome '$3 > 999999 && $3 < 1000001' "differ by 9% from those of the master's build"; }
