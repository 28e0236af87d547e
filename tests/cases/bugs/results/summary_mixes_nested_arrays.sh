#!/bin/bash
# A C++ result has the flood peaks of two gauges, std::array<std::vector<double>, 2>. The number of peaks at a gauge
# differs between the members. Every peak is 1 at the creek and 100 at the river. The user summarizes the field.
# Expected: a refusal, or statistics in which no element combines the two gauges.
# CONTROL=1 gives both members the same numbers of peaks.
source "$(dirname "$0")/../../lib/single_host.sh"

cat > model.cc <<'CPP'
#include <metacomm.hpp>
struct Result {
  std::array<std::vector<double>, 2> peaks;
  MC_FIELDS(peaks)
};
int main() {
  return mc::RunEnsemble(2, [](uint64_t unit_id) { return unit_id * VARIES; }, [](uint64_t index) {
    return Result{{std::vector<double>(2 - index, 1), std::vector<double>(1 + index, 100)}};
  });
}
CPP
mpicxx.metacomm -DVARIES="$(is_control && echo 0 || echo 1)" model.cc -o model || report_setup_error "model.cc does not compile"
run_job $hang_timeout --workers 1 -- ./model
require_success "the run"
metacomm summarize out --field peaks.value --output summary.nc 2> stderr
exit_status=$?
((exit_status != 0)) && grep -q by-position stderr && report_pass "refused: $(tail -n 1 stderr)"
require_success "summarize"
means=$(ncdump -v peaks_value_mean summary.nc | sed -n '/^data:/,$p' | tr -d '\n' | sed 's/.* =//; s/;.*//' | xargs)
[ -n "$means" ] || report_setup_error "ncdump gives no means"
[[ $means != *50.5* ]] && report_pass "the means are $means"
report_failure "exit status 0; the means are $means, although every peak is 1 at one gauge and 100 at the other"
