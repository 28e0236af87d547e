#!/bin/bash
# A script rewrites forcing.txt before each call of its Pool, which is allowed. A second site that sees the same
# file joins in the third scenario. The run is then refused: "differs in: file forcing.txt". Probably a repeated unit of
# an earlier scenario reads the next version. This is a race, which shows in about half of the runs.
# Expected: exit status 0, and correct sums in all scenarios.
# CONTROL=1 writes the same contents for each scenario.
source "$(dirname "$0")/../../lib/python.sh"

export HOME=$work_directory
# shellcheck disable=SC2119 # The site needs no further setting.
write_ssh_site
sed -i "2i until [ -e '$PWD/gate' ]; do sleep 0.1; [ -d '$PWD' ] || exit; done" mock_ssh
cat > script.py <<PYTHON
import itertools, pathlib, time
import metacomm
def simulate_member(factor):
    time.sleep(0.1)
    return factor * int(pathlib.Path("$PWD/forcing.txt").read_text())
if __name__ == "__main__":
    with metacomm.Pool(config="sites.toml", output="out") as pool:
        for scenario in itertools.takewhile(lambda _: not pathlib.Path("stop").exists(), itertools.count(1)):
            rain = 1 if ${CONTROL:-0} else scenario
            pathlib.Path("forcing.txt").write_text(str(rain))
            if scenario == 3:
                pathlib.Path("gate").touch()
            assert sum(pool.map(simulate_member, [1, 2, 3, 4])) == 10 * rain
PYTHON
timeout -k 5 $hang_timeout python3 script.py > stdout 2> stderr &
script_pid=$!
# shellcheck disable=SC2317,SC2329 # wait_until calls it.
has_outcome() {
  ! kill -0 "$script_pid" 2> /dev/null || (($(metacomm export out --provenance 2> /dev/null | grep -c ,away,) >= 50))
}
wait_until $hang_timeout has_outcome || report_setup_error "the second site has not saved 50 results"
touch stop
wait "$script_pid"
exit_status=$?
((exit_status == 0)) && report_pass "the sums of all scenarios are correct"
report_failure "exit status $exit_status: $(get_exception_line)"
