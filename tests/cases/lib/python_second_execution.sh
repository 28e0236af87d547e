# Preamble of the cases in which a second execution of a Python call has truncated a file that the first one has finished.
source "$(dirname "${BASH_SOURCE[0]}")/barrier.sh"

# start_script_with_cut MAIN_CODE starts a script whose function `simulate` writes peaks/X.txt. Site s1 is cut off and finishes a
# call, which s0 has started again. That execution waits for release_barrier. It returns once s1 has delivered its results.
# CONTROL=1 does not cut the link.
start_script_with_cut() {
  mkdir peaks
  write_three_sites 1 1 0
  sed -i '1i reissue_timeout = "4s"' sites.toml
  cat > script.py <<SCRIPT
import os, time
import metacomm

def simulate(x):
    marker = f"$barrier_path.{x}"
    # A site's later calls wait for the cut, so that s1 has one to finish during it.
    site = os.environ["METACOMM_SITE"]
    while os.path.exists(f"$barrier_path.first.{site}") and not os.path.exists("$barrier_path.cut"):
        open(f"$barrier_path.waiting.{site}", "w").close()
        time.sleep(0.1)
    open(f"$barrier_path.first.{site}", "w").close()
    with open(f"$PWD/peaks/{x}.txt", "w") as output:
        if site == "s1":
            open(marker, "w").close()
        elif os.path.exists(marker):
            open("$barrier_path.repeated", "w").close()
            while not os.path.exists("$barrier_path"):
                time.sleep(0.1)
        time.sleep(1)
        output.write(str(x))
    return x

def print_empty_count():
    print(sum(os.path.getsize(f"peaks/{x}.txt") == 0 for x in range(8)), flush=True)

if __name__ == "__main__":
$1
SCRIPT
  is_control && touch barrier.cut
  timeout -k 5 $hang_timeout python3 script.py > stdout 2> stderr &
  job_pid=$!
  wait_until $hang_timeout has_ended_or_saved_at_all_sites || report_setup_error "a site has saved no result"
  if ! is_control; then
    wait_until $hang_timeout test -e barrier.waiting.s1 || report_setup_error "site s1 has started no second call"
    metacomm testbed cut out s1 > /dev/null || report_setup_error "the link was not cut"
    touch barrier.cut
    wait_until $hang_timeout test -e barrier.repeated || report_setup_error "site s0 has repeated no call of s1"
    metacomm testbed heal out s1 > /dev/null
  fi
  wait_until $hang_timeout has_status out "status['saved_count'] >= 7 and status['sites'][1]['state'] == 'connected' and \
    status['sites'][1]['backlog_count'] == 0" || report_setup_error "site s1 has not delivered its results"
}
