# shellcheck shell=bash
# Functions for the cases in which a model that Python units start is rebuilt. Source it after python.sh.

# run_script_with_rebuild STATEMENTS COMMAND... runs 6 units of metacomm.map, and COMMAND between units 1 and 2. STATEMENTS
# are Python that runs the model in `directory`, and sets `output`. It ends the case: all values must be 1.
run_script_with_rebuild() {
  cat > script.py <<PYTHON
import os, shutil, subprocess, tempfile, time
import metacomm
ROOT = "$PWD"
def simulate_member(index):
    if index >= 2:
        os.makedirs(f"{ROOT}/started_{index}", exist_ok=True)
        while not os.path.exists(f"{ROOT}/gate"):
            time.sleep(0.02)
    with tempfile.TemporaryDirectory() as directory:
        $1
    return int(output)
if __name__ == "__main__":
    metacomm.map(simulate_member, [{"index": index} for index in range(6)], workers=1, output="out")
PYTHON
  timeout -k 5 $hang_timeout python3 script.py > stdout 2> stderr &
  local script_pid=$! correct_count exit_status
  wait_until $hang_timeout test -d started_2 || report_setup_error "unit 2 did not start: $(tail -n 1 stderr)"
  "${@:2}"
  touch gate
  wait "$script_pid"
  exit_status=$?
  correct_count=$(count_saved_rows out "\$4 == 1")
  ((exit_status == 0 && correct_count == 6)) && report_pass "all 6 results are from the old model"
  report_failure "exit status $exit_status, $correct_count of 6 results: $(get_exception_line)"
}
