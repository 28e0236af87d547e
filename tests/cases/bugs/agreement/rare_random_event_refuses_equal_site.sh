#!/bin/bash
# Two sites run one executable. Its result has a peak, and three levees' breach volumes, each 0 apart from a random 1% of the
# executions. The second site agrees on a unit without a breach. The master then seeks a unit with one, has it repeated, gets 0 in
# every repetition, and ends the run with status 2. Release 0.5.0 completes it.
# Promise: R14 (results agree if randomness explains the difference).
# Expected: status 0, since the master's site does not reproduce that unit either.
# Cause: SeekInformativeUnit (src/ensemble/master/contexts/context_check_units.cc) selects a unit for its rare outcome, and
# Reproduction takes 32 equal repetitions for determinism. No trusted worker repeats the unit before the verdict.
# CONTROL=1 derives the breach from the unit's id.
# Expected failure: race
source "$(dirname "$0")/../../lib/single_host.sh"

cat > model.cc <<'CXX'
#include <metacomm.hpp>
#include <random>
#include <unistd.h>
struct Result {
  double peak, east, west, north;
  MC_FIELDS(peak, east, west, north)
};
int main() {
  return mc::RunEnsemble(20000, [](uint64_t unit_id) { return unit_id; }, [](uint64_t unit_id) {
    const unsigned draw = IS_RANDOM ? std::random_device()() : unit_id + 7;
    usleep(500);
    return Result{unit_id + 0.5, draw % 100 == 0 ? 12.5 : 0, draw % 101 == 0 ? 12.5 : 0, draw % 103 == 0 ? 12.5 : 0};
  });
}
CXX
mpicxx.metacomm -std=c++17 -DIS_RANDOM="$(is_control && echo 0 || echo 1)" model.cc -o model || report_setup_error "model.cc does not compile"
write_ssh_site
export PROJECT_ACCOUNT=hydrology  # Only the local site has it.
run_job "$hang_timeout" --config sites.toml -- "$PWD/model"
((exit_status == 0)) && report_pass "all $(count_saved_rows out) results are saved"
report_failure "exit status $exit_status: $(tail -n 1 stderr)"
