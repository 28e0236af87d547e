#!/bin/bash
# The host of a script is lost with its disk during `metacomm.map`. A replica takes over and finishes the job. The user
# repeats the script on the repaired host.
# Expected: the script gets the saved results, or a RefusedError that says how to get them.
# CONTROL=1 keeps the host's disk.
source "$(dirname "$0")/../../lib/hosts.sh"

cat > script.py <<PYTHON
import os, secrets, sys, time, metacomm

def simulate(x):
    time.sleep(0.2)
    while x >= 75 and os.path.exists("$hold_path"):
        time.sleep(0.05)
    return secrets.randbits(40)

if __name__ == "__main__":
    metacomm.map(simulate, {"x": range(100)}, output=sys.argv[1], config=sys.argv[2], progress=False)
PYTHON
hold_units
write_site ssh 127.0.0.{2,3}
start_script() {
  run_on_host 127.0.0.1 python3 "$work_directory/script.py" "$output_directory" "$work_directory/sites.toml" > 127.0.0.1.log 2>&1 &
  command_pid=$!
}
start_script
finish_job_without_origin
is_control || rm -rf disks/127.0.0.1
restore_host 127.0.0.1
start_script
wait_for_exit $hang_timeout
grep -q '^metacomm.errors.RefusedError' 127.0.0.1.log && report_pass "refused: $(tail -n 1 127.0.0.1.log)"
report_kept_results
