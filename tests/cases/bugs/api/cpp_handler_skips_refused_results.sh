#!/bin/bash
# mc::RunEnsemble has a result handler that counts and sums likelihoods of the type long double. The master is a
# stand-in for ppc32, whose long double cannot hold the smallest of them, 1e-400. The worker is native.
# Expected: the handler is called for all 10 units, or the program learns of the refusal: an exception or a nonzero return.
# CONTROL=1 gives the master the native ABI.
source "$(dirname "$0")/../../lib/single_host.sh"

cat > model.cc <<'CPP'
#include <cstdio>
#include <metacomm.hpp>
int main() {
  int handled_count = 0;
  const int status = mc::RunEnsemble(
      10, [](uint64_t unit_id) { return unit_id; }, [](uint64_t index) { return index % 2 == 0 ? 0.5L : 1e-400L; },
      [&](uint64_t, long double) { ++handled_count; });
  std::printf("%d\n", handled_count);
  return status;
}
CPP
mpicxx.metacomm model.cc -o model || report_setup_error "model.cc does not compile"
write_local_site 0
is_control || echo 'abi = "ppc32"' >> sites.toml
printf '[[site]]\nname = "campus"\nworkers = 1\n' >> sites.toml
run_job $hang_timeout --config sites.toml -- ./model
((exit_status >= 1 && exit_status <= 3)) && report_pass "exit status $exit_status: $(tail -n 1 stderr)"
require_success "the run"
[ "$(cat stdout)" = 10 ] && report_pass "the handler got all 10 results"
report_failure "mc::RunEnsemble returned MC_SUCCESS, but its handler got $(cat stdout) of 10 results"
