#!/bin/bash
# A script writes rain.txt before each Pool.map, which the documents allow. The remote site's gateway is paused during
# the first call, so the home site repeats its units. The gateway continues during the second call.
# Expected: the results of both calls.
# CONTROL=1 pauses nothing.
source "$(dirname "$0")/../../lib/python.sh"

cat > sites.toml <<'TOML'
[[site]]
name = "home"
workers = 2
[[site]]
name = "remote"
workers = 2
[[link]]
sites = ["home", "remote"]
emulate = { bandwidth = "20Mbit/s", delay = "80ms" }
TOML
cat > script.py <<'PYTHON'
import metacomm, pathlib, time

def simulate(member):
    rain = int(pathlib.Path("rain.txt").read_text())
    time.sleep(1)
    while pathlib.Path("/proc/self/cwd/hold").exists():  # The observer ignores paths below /proc.
        time.sleep(0.05)
    return rain

totals = []
with metacomm.Pool(output="out", config="sites.toml", progress=False) as pool:
    for rain, member_count in ((1, 4), (2, 16)):
        pathlib.Path("rain.txt").write_text(str(rain))
        totals.append(sum(pool.map(simulate, range(member_count))))
print(totals)
PYTHON

pause_gateway() {
  wait_until $hang_timeout has_status out "status['sites'][1]['running_count'] > 0" || return
  local gateway_pids=$(list_pids out "process['role'] == 'gateway' and process['site'] == 'remote'")
  kill -STOP $gateway_pids
  rm hold
  wait_until $hang_timeout has_status out "status['unit_count'] > 4" && touch gateway_was_paused
  kill -CONT $gateway_pids
}
[ -n "${CONTROL:-}" ] || touch hold
[ -n "${CONTROL:-}" ] || pause_gateway &
run_script
[ -n "${CONTROL:-}" ] || [ -e gateway_was_paused ] || report_setup_error "the second call did not begin during the pause"
is_script_refused && report_failure "refused: $(grep -m 1 -o 'this run differs.*rain.txt' stderr || get_exception_line)"
report_script_outcome "[4, 32]" "totals of both calls"
