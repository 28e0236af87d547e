#!/bin/bash
# A C++ program reads a scale from a file on the master, and passes it to the workers as the shared input. The workers
# are on a manual host, which `cancel` leaves running. The user cancels the job, corrects the file, and repeats `run`
# with --recompute. One worker is in a long unit meanwhile.
# Expected: every result of revision 2 has the new scale.
# CONTROL=1 also restarts the workers' host.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.cc <<'CPP'
#include <unistd.h>
#include <fstream>
#include <metacomm.hpp>
int main() {
  mc::Ensemble<int, int, int> ensemble;
  ensemble.unit_count = 300;
  ensemble.make_shared_input = [] {
    int scale = 0;
    std::ifstream("scale.txt") >> scale;
    return scale;
  };
  ensemble.make_input = [](uint64_t unit_id) { return unit_id + 1; };
  ensemble.compute_result = [](int rain) {
    const int scale = mc::GetSharedInput<int>();
    // The long unit of revision 1.
    do usleep(100000); while (rain == 1 && scale == 1 && access("has_resumed", F_OK) != 0);
    return scale * rain;
  };
  return ensemble.Run();
}
CPP
mpicxx.metacomm -std=c++17 model.cc -o model || report_setup_error "model.cc does not compile"
cat > sites.toml <<TOML
log_replicas = 0

[[site]]
name = "lab"
launcher = "manual"
hosts = ["127.0.0.2"]
workers = 6
first_port = $(choose_first_port)
TOML
metacomm init --config sites.toml --job job > init.log 2>&1 || report_setup_error "init failed: $(tail -n 1 init.log)"
start_node() {
  metacomm node --job job --host 127.0.0.2 --output host_data -- ./model >> node.log 2>&1 &
  node_pid=$!
}
echo 1 > scale.txt
start_node
timeout -k 5 $hang_timeout metacomm run --quiet --job job --output out -- ./model > stdout 2> stderr &
run_pid=$!
wait_for_saved_count out 30
metacomm cancel out > /dev/null 2>&1 || report_setup_error "cancel failed"
wait $run_pid
echo 2 > scale.txt
if [ -n "${CONTROL:-}" ]; then kill $node_pid; wait $node_pid; start_node; fi
timeout -k 5 $hang_timeout metacomm run --quiet --job job --output out --recompute -- ./model > stdout 2> stderr &
run_pid=$!
has_new_result() { (($(count_correct_values out 2) > 0)); }
wait_until $hang_timeout has_new_result || report_setup_error "revision 2 has no result: $(tail -n 1 stderr)"
touch has_resumed
wait $run_pid
exit_status=$?

wrong_count=$(count_wrong_values out 2)
summary="exit status $exit_status; $wrong_count of $(count_saved_rows out) results of revision 2 have the old scale"
((wrong_count == 0)) || report_failure "$summary"
((exit_status == 0)) || report_setup_error "$summary: $(tail -n 1 stderr)"
report_pass "$summary"
